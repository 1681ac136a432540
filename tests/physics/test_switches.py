"""`[[network.switch]]` against closed forms and Stim. Random circuits are tested elsewhere."""

import dataclasses
import itertools
import json
import math

import numpy as np
import pytest
import stim

from qpunet import Sweep
from qpunet.analysis.naming import list_varying_keys
from qpunet.analysis.rows import build_row
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.lowering import link_analyzers
from qpunet.simulation.compiler.verifier import InvalidPlanError, verify_plan
from qpunet.simulation.engine.clock_sampler import ClockSampler
from qpunet.spec.parameters import get_parameters
from qpunet.support.errors import InvalidInputError, RefusalError
from tests.support.distributions import assert_rate, assert_same_rates
from tests.support.simulation import (
    IDEAL_NETWORK,
    build_configuration,
    compile_plan_file,
    merge_sections,
    simulate_batch,
)

SHOT_COUNT = 200_000
_TIME_KEYS = ("one_qubit_gate_time", "two_qubit_gate_time", "measurement_time", "reset_time")
INSTANT_QPUS = merge_sections(IDEAL_NETWORK, {"qpu": dict.fromkeys(_TIME_KEYS, 0)})
GENERATOR = {"generator": "repetition_code:memory", "distance": 3}


def compile_gates(links, switches, *layers, prefix="", schedule=None):
    """Compile one remote gate on qubits of its own for each of `links`."""
    placement = [qpu for link in links for qpu in link]
    qubits = " ".join(map(str, range(len(placement))))
    plan = {"version": 2, "placement": placement, "schedule": schedule or {"prefetch_depth": 0}}
    sections = {
        "network": {"qpu_count": max(placement) + 1, "comm_qubits": 8, "switch": switches},
        "link": {"success_probability": 1},
        "decoder": "none",
    }
    text = f"{prefix.format(qubits)}\nCZ {qubits}\nM {qubits}"
    return compile_plan_file(text, plan, INSTANT_QPUS, sections, *layers)


def measure_milliseconds(compiled, shot_count=64):
    batch = simulate_batch(compiled, shot_count)
    return batch.to_seconds(batch.get_mean("duration")) * 1000


@pytest.mark.parametrize(
    ("links", "analyzer_count", "expected"),
    [
        ([(0, 1), (2, 3), (4, 5)], 1, 3 * (5 + 1)),
        ([(0, 1), (2, 3), (4, 5)], 2, 2 * (5 + 1)),
        ([(0, 1), (2, 3), (4, 5)], 1000, 5 + 1),
        ([(0, 1), (1, 0)] * 3, 1, 5 + 6),
        ([(0, 1), (1, 0)] * 3, 3, 5 + 2),
        ([(0, 1), (2, 3)] * 3, 1, 2 * (5 + 3)),
        ([(0, 1), (2, 3)] * 3, 2, 5 + 3),
    ],
)
def test_certain_attempts_take_the_least_possible_time(links, analyzer_count, expected):
    switch = {"analyzer_count": analyzer_count, "reconfiguration_time": "5ms"}
    assert measure_milliseconds(compile_gates(links, [switch])) == pytest.approx(expected)


def test_third_request_takes_the_first_free_analyzer():
    p, counts = 0.25, np.arange(1, 90)
    a, b, c = np.meshgrid(counts, counts, counts)
    durations = np.maximum(np.maximum(a, b), np.minimum(a, b) + c)
    weights = p**3 * (1 - p) ** (a + b + c - 3)
    mean = (weights * durations).sum()
    deviation = math.sqrt((weights * (durations - mean) ** 2).sum() / SHOT_COUNT)
    layers = ([{"analyzer_count": 2}], {"link": {"success_probability": p}})
    compiled = compile_gates([(0, 1), (2, 3), (4, 5)], *layers)
    assert measure_milliseconds(compiled, SHOT_COUNT) == pytest.approx(mean, abs=5 * deviation)


@pytest.mark.parametrize("reconfiguration_time", ["0 ms", "2 ms"])
def test_pool_in_blocks_gives_the_times_of_a_scanned_one(monkeypatch, reconfiguration_time):
    links = [*itertools.combinations(range(14), 2)] * 3
    switch = {"analyzer_count": 37, "reconfiguration_time": reconfiguration_time}
    schedule, clocks = {"prefetch_depth": 0, "analyzer_share": 2}, []
    for max_count, block_count in ((37, 0), (36, 3)):
        monkeypatch.setattr(link_analyzers, "_MAX_UNBLOCKED_COUNT", max_count)
        sections = {"link": {"success_probability": 0.3}}
        pilot = compile_gates(links, [switch], sections, schedule=schedule).plan.evaluation.pilot
        assert set(pilot.timeline.hops["block_count"]) == {block_count}
        sampler = ClockSampler(pilot.timeline, pilot.faults)
        sampler.run(1)
        clocks.append(sampler.clocks)
    assert np.array_equal(*clocks)


def test_analyzer_is_free_at_the_herald():
    slow = {"qpu": {"measurement_time": "50ms"}}
    assert measure_milliseconds(compile_gates([(0, 1)] * 3, [{}], slow)) == pytest.approx(53)
    timers = [{"request": gate, "delay": "0ms"} for gate in range(3)]
    options = {"prefix": "M {0}\nI[delay=20ms] {0}", "schedule": {"prefetch_timers": timers}}
    assert measure_milliseconds(compile_gates([(0, 1)] * 3, [{}], **options)) == pytest.approx(20)


@pytest.mark.parametrize(("analyzer_count", "expected"), [(1, 3 * 6), (2, 3 * 6), (3, 6)])
def test_hops_of_a_route_take_turns_on_a_small_switch(analyzer_count, expected):
    switch = {"analyzer_count": analyzer_count, "reconfiguration_time": "5ms"}
    compiled = compile_gates([(0, 3)], [switch], {"network": {"topology": "line"}})
    assert measure_milliseconds(compiled) == pytest.approx(expected)


def test_refusal_of_a_route_names_its_small_switch():
    sections = {"network": {"topology": "line"}, "link": {"cutoff": "4 ms"}}
    with pytest.raises(RefusalError, match=r"switch\[0\] has analyzer_count = 1 and .* = 0.05 s"):
        compile_gates([(0, 2)], [{"reconfiguration_time": "50 ms"}], sections)


def test_expired_pair_needs_no_reconfiguration_if_its_analyzer_served_no_other_link():
    # The second pair is heralded at 6 ms and expires at 9 ms. Its next attempt ends at 10 ms.
    schedule = {"order": [0, 1], "prefetch_timers": [{"request": 1}]}
    schedule["timers"] = [{"request": 1, "delay": "10.5 ms"}]
    switches, sections = [{"reconfiguration_time": "2 ms"}], {"link": {"cutoff": "3 ms"}}
    compiled = compile_gates([(0, 1), (2, 3)], switches, sections, schedule=schedule)
    assert measure_milliseconds(compiled) == pytest.approx(10.5)


@pytest.mark.parametrize(("last_link", "expected"), [((2, 3), 10.5 + 1), ((0, 1), 10.5 + 2 + 1)])
def test_request_after_a_recall_reconfigures_only_for_another_link(last_link, expected):
    # The second pair recalls the analyzer from 7 to 10.5 ms, and the third request starts at 8 ms.
    schedule = {"order": [0, 1, 2], "prefetch_timers": [{"request": 1}]}
    schedule["timers"] = [{"request": 1, "delay": "10.5 ms"}, {"request": 2, "delay": "8 ms"}]
    switches, sections = [{"reconfiguration_time": "2 ms"}], {"link": {"cutoff": "3 ms"}}
    compiled = compile_gates([(0, 1), (2, 3), last_link], switches, sections, schedule=schedule)
    assert measure_milliseconds(compiled) == pytest.approx(expected)


def test_link_has_the_values_of_its_override_and_then_of_its_first_switch():
    switches = [{"qpus": [0, 1, 2], "fidelity": 0.99, "attempt_time": 2}, {"fidelity": 0.9}]
    network = {"qpu_count": 4, "topology": [[0, 1], [1, 2], [2, 3]], "switch": switches}
    link = {"attempt_time": 1, "override": [{"qpus": [2, 1], "attempt_time": 3}]}
    hardware = Hardware.from_configuration(
        build_configuration("", {"network": network, "link": link})
    )
    links = ([0, 1, 2], [1, 2, 3])
    assert hardware.link_switches[links].tolist() == [0, 0, 1]
    assert hardware.link_switches[0, 2] == hardware.link_classes[0, 2] == -1
    values = hardware.link_table[["fidelity", "attempt_time"]][hardware.link_classes[links]]
    assert values.tolist() == [(0.99, 2), (0.99, 3), (0.9, 1)]


def test_only_a_switch_that_can_delay_a_request_changes_the_timeline():
    layouts = [[], [{"analyzer_count": 8}], [{}], [{"analyzer_count": 2}]]
    layouts += [[{"reconfiguration_time": "1ms"}], [{"reconfiguration_time": "2ms"}]]
    digests = [compile_gates([(0, 1)] * 9, switches).timeline_digest for switches in layouts]
    assert digests[0] == digests[1]
    assert len(set(digests)) == len(layouts) - 1
    assert compile_gates([(0, 1)] * 9, [{"fidelity": 0.9}]).timeline_digest == digests[2]


def test_budget_and_clock_cover_the_queue():
    links, switch = [(2 * index, 2 * index + 1) for index in range(40)], {"analyzer_count": 1}
    with pytest.raises(RefusalError, match=r"takes 0\.04 s"):
        compile_gates(links, [switch], {"budget": {"max_duration": "39ms"}})
    compiled = compile_gates(links, [switch | {"reconfiguration_time": 1000}])
    assert measure_milliseconds(compiled) == pytest.approx(40 * (1_000_000 + 1), rel=1e-9)


def test_plan_file_sets_the_share():
    switch = {"analyzer_count": 4, "reconfiguration_time": "5ms"}
    for share, expected in ((1, 5 + 4), (2, 5 + 2), ("auto", 5 + 1)):
        schedule = {"prefetch_depth": 0, "analyzer_share": share}
        compiled = compile_gates([(0, 1)] * 4, [switch], schedule=schedule)
        assert measure_milliseconds(compiled) == pytest.approx(expected)
        assert json.loads(compiled.export_plan())["schedule"]["analyzer_share"] == share


@pytest.mark.parametrize(
    ("changes", "problem"),
    [
        ({"analyzer_counts": np.array([2])}, "exceeds analyzer_count"),
        ({"analyzer_counts": np.array([0])}, "has no pool"),
        ({"order": np.array([1, 0])}, "switch 0 serves pair 0 ahead"),
    ],
)
def test_verifier_rejects_a_wrong_use_of_analyzers(changes, problem):
    evaluation = compile_gates([(0, 1), (2, 3)], [{}]).plan.evaluation
    pilot = evaluation.pilot
    timing = dataclasses.replace(pilot.problem, policy=evaluation.policy._replace(**changes))
    with pytest.raises(InvalidPlanError, match=problem):
        verify_plan(
            dataclasses.replace(evaluation, pilot=dataclasses.replace(pilot, problem=timing))
        )


def test_dotted_key_sets_every_switch_or_makes_one():
    racks = [{"qpus": [0, 1], "Analyzer-Count": 7}, {"reconfiguration_time": "1 ms"}]
    axis = {"network.switch.analyzer_count": [1, 3]}
    for switch, count in ((racks, 2), ([], 1), ({"reconfiguration_time": "1 ms"}, 1)):
        sweep = Sweep(circuit=GENERATOR, network={"qpu_count": 3, "switch": switch}, sweep=axis)
        parameters = get_parameters(sweep.configurations[1])
        assert [entry["analyzer_count"] for entry in parameters["network.switch"]] == [3] * count
        assert parameters["network.switch.analyzer_count"] == 3


def test_swept_switches_replace_the_values_above_the_sweep():
    network = {"qpu_count": 3, "switch": {"analyzer_count": 3}}
    axis = {"network.switch": [[], [{"analyzer_count": 1}, {"qpus": [0, 1]}]]}
    sweep = Sweep(circuit=GENERATOR, network=network, sweep=axis)

    def list_analyzer_counts(configurations):
        return [[switch.analyzer_count for switch in x.network.switch] for x in configurations]

    assert list_analyzer_counts(sweep.configurations) == [[], [1, 3]]
    varied = sweep.vary_key("network.switch.analyzer_count", [(1, 5)])
    assert list_analyzer_counts(varied.configurations) == [[5, 5]]


@pytest.mark.parametrize(
    ("switch", "message"),
    [
        ({"qpus": [0, 3]}, r"switch\[0\]\.qpus = \[0, 3\].*qpu_count = 3"),
        ({"qpus": [1, 1]}, r"switch\[0\]\.qpus = \[1, 1\]"),
        ({"qpus": [1]}, r"switch\[0\]\.qpus = \[1\]"),
        ({"analyzer_count": 0}, r"switch\[0\]\.analyzer_count = 0"),
        ({"reconfiguration_time": "inf"}, r"switch\[0\]\.reconfiguration_time = inf"),
        ({"analyser_count": 1}, "did you mean 'network.switch.analyzer_count'"),
        ({"reconfiguration_latency": 1}, "only delay is network.switch.reconfiguration_time"),
        ({"switching_time": 1}, "only delay is network.switch.reconfiguration_time"),
        ({"rack": 1}, r"A rack is a \[\[network.switch\]\]"),
        ({"cutoff": 1}, "link.cutoff has one value for the whole network"),
        ({"insertion_loss": 0.1}, "photon loss are not modelled"),
    ],
)
def test_invalid_switch_is_named(switch, message):
    with pytest.raises(InvalidInputError, match=message):
        Sweep(circuit=GENERATOR, network={"qpu_count": 3, "switch": [switch]})


QUEUE_TEXT = """RX 4
I[barrier] 0 1 2 3 4
CZ 0 1 2 3
I[barrier] 0 1 2 3 4
MX 4
OBSERVABLE_INCLUDE(0) rec[-1]"""
"""Qubit 4 waits for the pairs of two links."""


def build_queue_sweep(t2, **keys):
    sections = {
        "circuit": stim.Circuit(QUEUE_TEXT),
        "network": {"qpu_count": 4, "switch": [{"reconfiguration_time": "3ms"}]},
        "qpu": {"t2": t2},
        "plan": {"partition": [0, 1, 2, 3, 0], "remote_gate": "gate", "prefetch_depth": 0},
    }
    return Sweep(merge_sections(INSTANT_QPUS, sections, keys))


def compute_flip_probability(p, analyzer_count, t2_ms):
    counts = np.arange(1, 400)
    a, b = np.meshgrid(counts, counts)
    waits = a + b + 2 * 3 if analyzer_count == 1 else np.maximum(a, b) + 3
    return (p * p * (1 - p) ** (a + b - 2) * -np.expm1(-waits / t2_ms)).sum() / 2


@pytest.mark.xdist_group("shared_cluster")
def test_cluster_agrees_with_the_closed_form_and_with_stim(shared_cluster, tmp_path):
    axes = {"link.success_probability": [0.2, 1], "network.switch.analyzer_count": [1, 2]}
    sweep = build_queue_sweep("50ms", shots=SHOT_COUNT, sweep=axes)
    results = shared_cluster.client.run(sweep)
    for result in results.configurations:
        p, count = (result["parameters"][key] for key in axes)
        errors, expected = (
            np.arange(SHOT_COUNT) < result["errors"],
            compute_flip_probability(p, count, 50),
        )
        assert_rate(errors, expected)
        if p == 1:
            noise = -math.expm1(-4 / 50) / 2
            text = QUEUE_TEXT.replace("MX", f"Z_ERROR({noise}){' 4' * (3 - count)}\nMX")
            sampler = stim.Circuit(text).compile_detector_sampler(seed=1)
            assert_same_rates(errors[:, None], sampler.sample(SHOT_COUNT, append_observables=True))
    assert sorted(list_varying_keys([*map(build_row, results.configurations)])) == [*axes]
    downloaded = Sweep.from_file(shared_cluster.client.download(results.sweep_id, tmp_path))
    assert downloaded.configurations == sweep.configurations


@pytest.mark.xdist_group("shared_cluster")
def test_estimate_and_solve_see_the_switch(shared_cluster):
    sweep = build_queue_sweep("1e6s", rounds=1, link={"success_probability": 0.2}, shots=10_000)
    rates = [compute_flip_probability(0.2, count, 1e9) for count in (1, 2)]
    vary, target = ("network.switch.analyzer_count", 1, 4), math.sqrt(rates[0] * rates[1])
    solutions = shared_cluster.client.solve(sweep, vary=vary, target=target, precision=1.05)
    (solution,) = solutions["solutions"]
    assert solution["sufficient_value"] == 2
    points = {point["value"]: point for point in solution["points"]}
    for count, rate in enumerate(rates, 1):
        assert points[count]["is_estimated"]
        assert points[count]["logical_error_rate_per_round"] == pytest.approx(rate, rel=0.2)
