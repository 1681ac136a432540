"""Joins the final results of a sweep with those of the sweeps that ran its superseded work."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any, TypeVar

from qpunet.analysis.results import Results
from qpunet.spec.aliases import Document
from qpunet.spec.results import build_sweep_results
from qpunet.support.errors import SweepDeletedError

_Sweep = TypeVar("_Sweep", bound=Mapping[str, Any])


def iterate_with_successors(sweep_id: str, read_sweep: Callable[[str], _Sweep]) -> Iterator[_Sweep]:
    """Yield `read_sweep` of `sweep_id`, and then of each direct and indirect successor.

    It omits a deleted successor, and the successors of that.
    """
    yield (sweep := read_sweep(sweep_id))
    for successor_id in sweep.get("successor_ids", ()):
        with suppress(SweepDeletedError):
            yield from iterate_with_successors(successor_id, read_sweep)


def _find_latest_result(results_by_id: Mapping[str, Results], source: Document) -> Document:
    result: Document = results_by_id[source["sweep_id"]]["configurations"][source["index"]]
    if (successor := result["successor"]) and successor["sweep_id"] in results_by_id:
        return _find_latest_result(results_by_id, successor)
    return result | {"source": source}


def select_latest_results(sweeps: Sequence[Results]) -> Results:
    """Return each configuration of `sweeps[0]` from the last sweep that ran it. Nothing is pooled.

    If that is the same sweep for all, the results are that sweep's own. Otherwise each
    configuration keeps its `index`, and names the sweep of its counts in `source`.

    Args:
        sweeps: in the order of `iterate_with_successors`.
    """
    first, *successors = sweeps
    if not successors:
        return first
    sweep_id, results_by_id = first["sweep_id"], {sweep["sweep_id"]: sweep for sweep in sweeps}
    configurations: list[Any] = [
        _find_latest_result(results_by_id, {"sweep_id": sweep_id, "index": index})
        | {"index": index}
        for index in range(len(first.configurations))
    ]
    source_ids = {result["source"]["sweep_id"] for result in configurations}
    if len(source_ids) == 1:
        return results_by_id[source_ids.pop()]
    state = build_sweep_results(sweep_id, first["name"], (), configurations)["state"]
    return Results({**first, "state": state, "configurations": configurations})
