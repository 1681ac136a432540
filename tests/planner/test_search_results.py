"""One search serves every configuration with its key, on any machine and any number of threads."""

import json

import pytest

from qpunet.simulation.pipeline.compilation import compile_configuration, run_search
from qpunet.simulation.planner import selection
from qpunet.spec.configuration import Configuration
from qpunet.spec.search_keys import compute_plan_key, compute_search_key

SETTINGS = {
    "circuit": {"generator": "surface_code:rotated_memory_x", "distance": 5, "noise": 0.001},
    "network": {"qpu_count": 3},
    "plan": {"effort": 0.3},
}


def create_configuration(**sections):
    merged = {k: SETTINGS.get(k, {}) | v if isinstance(v, dict) else v for k, v in sections.items()}
    return Configuration.model_validate(SETTINGS | merged)


def compute_keys(configuration):
    document = json.loads(configuration.model_dump_json())
    return compute_search_key(document), compute_plan_key(document)


@pytest.fixture(scope="module")
def search_result():
    return run_search(create_configuration(), None)


@pytest.mark.parametrize(
    ("sections", "shares_search", "shares_plan"),
    [
        ({"seed": 3, "shots": 9, "decoder": "none", "label": "other"}, True, True),
        ({"link": {"fidelity": 0.95}}, True, False),
        ({"circuit": {"generator": "surface_code:rotated_memory_z"}}, True, False),
        ({"link": {"fidelity": 0.94}}, False, False),
        ({"circuit": {"distance": 3}}, False, False),
        ({"qpu": {"t2": 1}}, False, False),
        ({"plan": {"remote_gate": "state"}}, False, False),
    ],
)
def test_search_result_gives_the_plan_of_a_new_search(
    sections, shares_search, shares_plan, search_result, monkeypatch
):
    configuration = create_configuration(**sections)
    keys = zip(compute_keys(configuration), compute_keys(create_configuration()), strict=True)
    assert [first == second for first, second in keys] == [shares_search, shares_plan]
    expected = compile_configuration(configuration, None)
    if shares_search:
        monkeypatch.delattr("qpunet.simulation.planner.selection.search_candidates")
    compiled = compile_configuration(configuration, None, search_result=search_result)
    assert compiled.serialized_plan == expected.serialized_plan
    assert compiled.plan.alternatives == expected.plan.alternatives
    assert (compiled.search_result == search_result) == shares_search


def test_each_range_of_fidelities_has_one_search_key():
    fidelities = (0.5, 0.89, 0.9, 0.949, 0.95, 1)
    keys = [compute_keys(create_configuration(link={"fidelity": x}))[0] for x in fidelities]
    assert [keys.index(key) for key in keys] == [0, 0, 2, 2, 4, 4]


def test_search_result_of_the_middle_range_includes_the_search_for_noisy_links(monkeypatch):
    middle, noisy = (
        create_configuration(link={"fidelity": x}, plan={"remote_gate": "gate", "effort": 0.2})
        for x in (0.92, 0.8)
    )
    result = run_search(middle, None)
    monkeypatch.delattr("qpunet.simulation.planner.selection.search_candidates")
    for configuration in (middle, noisy):
        assert compile_configuration(configuration, None, search_result=result).plan.alternatives


@pytest.mark.parametrize(
    "sections",
    [
        {"link": {"purification_rounds": "auto"}},
        {"link": {"override": [{"qpus": [0, 1], "fidelity": 0.9}]}},
        {"budget": {"min_pair_fidelity": 0.9}},
        {"plan": {"partition": "random"}},
    ],
)
def test_search_key_has_the_fidelity_or_seed_that_the_search_reads(sections):
    changed = sections | {"link": sections.get("link", {}) | {"fidelity": 0.95}, "seed": 1}
    assert len({compute_keys(create_configuration(**item))[0] for item in (sections, changed)}) == 2


@pytest.mark.parametrize(
    "sections",
    [
        {"plan": {"effort": 2}},
        {"link": {"purification_rounds": "auto"}},
        {"circuit": {"generator": "color_code:memory_xyz", "distance": 3}},
    ],
)
def test_thread_count_changes_no_bit(sections):
    single, threaded = (
        compile_configuration(create_configuration(**sections), None, thread_count=count)
        for count in (1, 5)
    )
    assert threaded.search_result == single.search_result
    assert threaded.program_digest == single.program_digest
    assert threaded.summary == single.summary


def test_a_received_search_result_changes_no_later_plan(tmp_path, monkeypatch):
    circuit = {"generator": "surface_code:rotated_memory_z", "distance": 3, "noise": 0.002}
    configuration = Configuration.model_validate({"circuit": circuit, "network": {"qpu_count": 2}})
    search_candidates = selection.search_candidates

    def search_random_cut(builders, pool):
        variant = selection.update_section(configuration, "plan", partition="random")
        builder = selection.CandidateBuilder(builders[0].problem, variant, builders[0].cache)
        return search_candidates([builder], pool)

    with monkeypatch.context() as patch:
        patch.setattr(selection, "search_candidates", search_random_cut)
        wrong_result = run_search(configuration, None)
    expected = compile_configuration(configuration, None).program_digest
    wrong = compile_configuration(configuration, None, tmp_path, search_result=wrong_result)
    assert wrong.program_digest != expected
    assert compile_configuration(configuration, None, tmp_path).program_digest == expected


def test_balanced_cut_does_not_depend_on_the_fidelity_of_the_shared_search():
    override = [{"qpus": [0, 1], "success_probability": 0.002}]
    searched, planned = (
        create_configuration(
            circuit={"rounds": 2},
            network={"data_qubits": [17, 19, 19], "topology": "ring"},
            plan={"partition": "graph", "remote_gate": "state", "effort": 0.1},
            link={"fidelity": fidelity, "override": override},
        )
        for fidelity in (1, 0.99)
    )
    compiled = compile_configuration(planned, None, search_result=run_search(searched, None))
    assert compiled.serialized_plan == compile_configuration(planned, None).serialized_plan
