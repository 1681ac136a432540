"""The searches that `run` starts before its cluster is ready."""

from qpunet import Sweep
from qpunet.client import early_searches
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.support.paths import get_plan_cache_directory


def test_each_distinct_search_is_cached_first_and_gives_the_same_plan(monkeypatch):
    submission = Sweep(
        circuit={"generator": "surface_code:rotated_memory_z", "distance": 3, "noise": 0.001},
        network={"qpu_count": 2},
        plan={"effort": 0.1},
        sweep={"plan.remote_gate": ["gate", "state"], "link.fidelity": [0.9, 0.95, 0.99]},
    ).submission
    configurations = submission.configurations
    expected = [compile_configuration(item, None).serialized_plan for item in configurations]
    monkeypatch.setattr(early_searches, "count_cores", lambda: 16)
    with early_searches.open_search_pool(is_enabled=True) as start_searches:
        assert [error for _, _, error in start_searches(submission)] == [None] * 4
    monkeypatch.delattr("qpunet.simulation.planner.selection.search_candidates")
    directory = get_plan_cache_directory()
    assert [
        compile_configuration(x, None, directory).serialized_plan for x in configurations
    ] == expected
