"""Checks that the parts of one reply agree, and that positions never fall."""

from collections.abc import Iterator, Sequence

from faults.change_checker import Finding
from faults.history import Call, describe_call
from faults.order_checker import ACTIVE_STATES, Row, pair_with_predecessors


def _list_sweep_states(rows: Sequence[Row]) -> set[str]:
    """Return the states that a sweep with the configurations `rows` may have."""
    states = {row["state"] for row in rows}
    if any(part and part["state"] in ACTIVE_STATES for r in rows for part in (r, r["estimate"])):
        return {"queued" if states == {"queued"} else "running"}
    incomplete_states = states - {"completed", "refused"}
    return incomplete_states or {"refused" if states == {"refused"} else "completed"}


def _check_rows(call: Call) -> Iterator[Finding]:
    rows = call.reply
    if call.sweep_state and call.sweep_state not in (states := _list_sweep_states(rows)):
        yield "wrong_state", call, f"the sweep is {call.sweep_state}, expected {sorted(states)}"
    for summary in call.summaries.values() if call.operation == "progress" else ():
        for name in ("committed_shots", "reused_shots"):
            if (value := getattr(summary, name)) != (total := sum(row[name] for row in rows)):
                yield "wrong_count", call, f"the sweep's {name} is {value}, expected {total}"
    for row in (row for row in rows if "logical_error_rate" in row):
        counts, discard_count = row["counts"], row["other_sums"].get("discards", 0)
        kept_count = counts.get("committed_shots", 0) - discard_count
        rate = counts.get("errors", 0) / kept_count if kept_count else None
        if row["logical_error_rate"] not in (rate, None):  # It is None without a decoder.
            yield "wrong_count", call, f"{row} lacks logical_error_rate {rate}"


def _check_positions(calls: Sequence[Call]) -> Iterator[Finding]:
    """Unlike a count, a position shows a stale replica in a reply about any sweep."""
    latest: Call | None = None
    for index, ended in pair_with_predecessors(calls):
        candidates = [calls[earlier] for earlier in ended] + ([latest] if latest else [])
        latest = max(candidates, key=lambda call: call.position or (), default=None)
        if latest and ((call := calls[index]).position or ()) < (latest.position or ()):
            message = f"position {call.position} follows {latest.position}"
            yield "stale_read", call, f"{message} of {describe_call(latest)}"


def check_replies(calls: Sequence[Call]) -> Iterator[Finding]:
    """Yield each violation in the successful `calls`."""
    for call in calls:
        if call.operation in ("results", "progress") and call.reply:
            yield from _check_rows(call)
    yield from _check_positions([call for call in calls if call.position])
