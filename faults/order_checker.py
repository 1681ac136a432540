"""Checks that no sum falls and no final state changes. It needs no expected results."""

import heapq
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from faults.history import BACKUP_CLIENT, Call, SweepSummary, describe_call

ACTIVE_STATES = ("queued", "running")
FINAL_STATES = frozenset({"completed", "refused", "failed", "cancelled", "superseded"})
_ESTIMATE_FIGURES = ("state", "run_count", "logical_error_rate", "confidence_interval")

Row = Mapping[str, Any]


@dataclass(frozen=True)
class View:
    """What one reply showed of one configuration. None is a field that the reply lacks."""

    call: Call
    shot_count: int
    error_count: int | None = None
    state: str | None = None
    batches: frozenset[int] | None = None
    row: Row | None = None

    @cached_property
    def sums(self) -> dict[str, int]:
        """The sums over batches that the reply has, by name."""
        sums = {"committed_shots": self.shot_count}
        if self.row:
            sums |= {"errors": self.error_count or 0, "reused_shots": self.row["reused_shots"]}
            sums |= self.row.get("counts", {}) | self.row.get("other_sums", {})
        return sums

    @property
    def is_result(self) -> bool:
        """Whether a name that `sums` lacks stands for 0."""
        return self.call.operation == "results"

    def __str__(self) -> str:
        batches = "" if self.batches is None else f" in batches {sorted(self.batches)}"
        estimate = f", estimate {self.row['estimate']}" if self.row else ""
        return f"{self.state}, {self.sums}{batches}{estimate} ({describe_call(self.call)})"


def pair_with_predecessors(calls: Sequence[Call]) -> Iterator[tuple[int, list[int]]]:
    """Yield each call's index by start time, with those that newly ended before its start."""
    open_calls: list[tuple[float, int]] = []
    for index in sorted(range(len(calls)), key=lambda index: calls[index].start_s):
        ended = []
        while open_calls and open_calls[0][0] < calls[index].start_s:
            ended.append(heapq.heappop(open_calls)[1])
        yield index, ended
        if calls[index].client != BACKUP_CLIENT:
            heapq.heappush(open_calls, (calls[index].end_s, index))


def _compare_estimates(estimate: Row | None, earlier: Row) -> Iterator[str]:
    """The precision must not have changed."""
    if estimate is None:
        # A requested estimate disappears if the sampled interval suffices.
        if earlier["run_count"] or earlier["state"] not in ACTIVE_STATES:
            yield "the estimate disappears"
        return
    if estimate["run_count"] < earlier["run_count"]:
        yield "the estimate's run_count falls"
    if earlier.get("disputed") and not estimate.get("disputed"):
        yield "the estimate is no longer disputed"
    names = (name for name in _ESTIMATE_FIGURES if name in estimate and name in earlier)
    if earlier["state"] not in ACTIVE_STATES and any(estimate[x] != earlier[x] for x in names):
        yield "the final estimate changes"


def _compare_rows(row: Row, earlier: Row) -> Iterator[str]:
    if earlier["state"] in FINAL_STATES and row["state"] != earlier["state"]:
        yield "the final state changes"
    if (earlier["state"], row["state"]) == ("running", "queued"):
        yield "the state returns to queued"
    for name in ("disputed", "successor"):
        if earlier[name] and row[name] != earlier[name]:
            yield f"{name} changes"
    if earlier["estimate"]:
        yield from _compare_estimates(row["estimate"], earlier["estimate"])


def _compare_views(view: View, earlier: View) -> Iterator[str]:
    """Yield each reason why `view` cannot follow `earlier`."""
    if view.row and earlier.row:
        yield from _compare_rows(view.row, earlier.row)
    names = view.sums.keys() & earlier.sums.keys()
    if view.is_result and earlier.is_result:
        names = view.sums.keys() | earlier.sums.keys()
    increases = {name: view.sums.get(name, 0) - earlier.sums.get(name, 0) for name in sorted(names)}
    yield from (f"{name} falls" for name, increase in increases.items() if increase < 0)
    if (new_shot_count := increases["committed_shots"]) == 0:
        yield from (f"{name} changes without a new shot" for name in increases if increases[name])
    if new_shot_count and earlier.state in FINAL_STATES:
        yield "the final result gains shots"
    if increases.get("reused_shots", 0) > new_shot_count:
        yield "reused_shots rises by more than committed_shots"
    if view.batches is not None and not view.batches >= (earlier.batches or set()):
        yield "a batch disappears"


def check_view_order(views: Sequence[View]) -> Iterator[tuple[Call, str]]:
    """Yield each view's call that lacks a part of an earlier one, whichever client and host."""
    earlier_views: dict[tuple[Any, ...], View] = {}
    for index, ended in pair_with_predecessors([view.call for view in views]):
        for view in (views[earlier] for earlier in ended):
            row = view.row and repr([value for key, value in view.row.items() if key != "reason"])
            earlier_views[view.shot_count, view.batches, row] = view
        view = views[index]
        for earlier in reversed(earlier_views.values()):
            if cause := next(_compare_views(view, earlier), None):
                yield view.call, f"{cause}: {view} follows {earlier}"
                break


def may_resume(requests: Sequence[Call], earlier: Call, later: Call) -> bool:
    """Return whether one of the `requests` for estimates can take effect between two calls.

    A request without a reply can take effect at any later time.
    """
    return any(
        request.start_s < later.end_s
        and (request.end_s > earlier.start_s or not request.is_successful)
        for request in requests
    )


def _compare_summaries(
    summary: SweepSummary, earlier: SweepSummary, is_resumable: bool
) -> Iterator[str]:
    for name in ("committed_shots", "reused_shots", "disputed_count"):
        if getattr(summary, name) < getattr(earlier, name):
            yield f"the sweep's {name} falls"
    if summary.successor_ids[: len(earlier.successor_ids)] != earlier.successor_ids:
        yield "the sweep loses a successor"
    if earlier.state in FINAL_STATES and summary.state != earlier.state and not is_resumable:
        yield "the sweep's final state changes"


def check_summary_order(calls: Sequence[Call]) -> Iterator[tuple[Call, str]]:
    """The same for whole sweeps. Only a request for estimates makes an ended sweep run again."""
    requests = defaultdict(list)
    for call in calls:
        if call.operation == "estimate":
            requests[call.key].append(call)
    reads = [call for call in calls if call.summaries]
    latest_calls: dict[str, dict[SweepSummary, Call]] = defaultdict(dict)
    for index, ended in pair_with_predecessors(reads):
        for earlier_call in (reads[earlier] for earlier in ended):
            for key, summary in earlier_call.summaries.items():
                latest_calls[key][summary] = earlier_call
        call = reads[index]
        for key, summary in call.summaries.items():
            for earlier, earlier_call in reversed(latest_calls[key].items()):
                is_resumable = may_resume(requests[key], earlier_call, call)
                if cause := next(_compare_summaries(summary, earlier, is_resumable), None):
                    yield call, f"{cause}: {key} is {summary} after {earlier}"
                    break
