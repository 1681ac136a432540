"""Joins the final results of a sweep with those of the sweeps that ran its superseded work."""

from collections.abc import Mapping

from qpunet.analysis.results import Results
from qpunet.spec.aliases import Document
from qpunet.spec.results import build_sweep_results


def _find_latest_result(results_by_id: Mapping[str, Results], source: Document) -> Document:
    result: Document = results_by_id[source["sweep_id"]]["configurations"][source["index"]]
    if successor := result["successor"]:
        return _find_latest_result(results_by_id, successor)
    return result | {"source": source}


def select_latest_results(sweep_id: str, results_by_id: Mapping[str, Results]) -> Results:
    """Return each configuration of `sweep_id` from the last sweep that ran it. Nothing is pooled.

    If that is the same sweep for all, the results are that sweep's own. Otherwise each
    configuration keeps its `index`, and names the sweep of its counts in `source`.

    Args:
        results_by_id: of the sweep, and of its direct and indirect successors.
    """
    first = results_by_id[sweep_id]
    if len(results_by_id) == 1:
        return first
    configurations: list[Document] = [
        _find_latest_result(results_by_id, {"sweep_id": sweep_id, "index": index})
        | {"index": index}
        for index in range(len(first.configurations))
    ]
    source_ids = {result["source"]["sweep_id"] for result in configurations}
    if len(source_ids) == 1:
        return results_by_id[source_ids.pop()]
    state = build_sweep_results(sweep_id, first["name"], (), configurations)["state"]
    return Results({**first, "state": state, "configurations": configurations})
