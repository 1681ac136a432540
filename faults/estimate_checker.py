"""Checks the replies about one configuration's estimate."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from faults.expected_results import ExpectedResults
from faults.history import Call
from faults.order_checker import ACTIVE_STATES

_FIGURES = ("logical_error_rate", "confidence_interval")

Estimate = Mapping[str, Any] | None


def check_estimate(
    call: Call, estimate: Estimate, expected_results: ExpectedResults, writes: Sequence[Call]
) -> Iterator[tuple[str, str]]:
    """Yield the rule and the message of each violation in the `estimate` that `call` showed.

    `writes` are the sweep's `estimate` and `cancel` calls.
    """
    started = {write.operation for write in writes if write.start_s < call.end_s}
    acknowledged = {w.operation for w in writes if w.is_successful and w.end_s < call.start_s}
    if estimate is None:
        if expected_results.estimates and (
            expected_results.is_estimated or "estimate" in acknowledged
        ):
            yield "lost_acknowledgement", "the requested estimate is missing"
        return
    run_count = estimate["run_count"]
    is_final = 0 < run_count == len(expected_results.estimates)
    allowed = {expected_results.estimates[-1]["state"]} if is_final else set(ACTIVE_STATES)
    if not is_final and "cancel" in started:
        allowed.add("cancelled")
    if not is_final and expected_results.may_be_superseded:
        allowed.add("superseded")
    if expected_results.batches is None:
        allowed.add("refused")
    if "cancel" in acknowledged:
        allowed.difference_update(ACTIVE_STATES)
    if not (expected_results.is_estimated or "estimate" in started):
        allowed.clear()
    if estimate["state"] not in allowed:
        yield "wrong_state", f"the estimate is {estimate}, expected a state in {sorted(allowed)}"
    if run_count > len(expected_results.estimates):
        yield (
            "wrong_estimate",
            f"{run_count} runs, but the final prefix has {len(expected_results.estimates)}",
        )
        return
    expected = expected_results.estimates[run_count - 1] if run_count else dict.fromkeys(_FIGURES)
    if any(estimate[name] != expected[name] for name in _FIGURES if name in estimate):
        yield "wrong_estimate", f"the estimate is {estimate}, expected {expected}"
