import functools

import numpy as np
import pytest
import stim
from scipy import stats

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.compiler.lowering.link_sites import lower_link_program
from qpunet.simulation.engine.frame_format import EVENT_SITE_SHIFT, MAX_BLOCK_SITES
from qpunet.simulation.engine.links import LinkMember, LinkProgram, LinkRun
from qpunet.simulation.engine.streams import TILE_SHOTS
from qpunet.simulation.engine.timeline_format import (
    DIRECT_REQUEST,
    INPUT,
    LANE_COUNT,
    PLAIN_REQUEST,
    USUAL_REQUEST,
    WIDE_INPUT,
)
from qpunet.spec.batches import LinkStatistics
from tests.support.distributions import assert_rate
from tests.support.simulation import IDEAL_NETWORK, compile_text, simulate_batch
from tests.support.timelines import reschedule

MEMORY = str(stim.Circuit.generated("surface_code:rotated_memory_x", distance=5, rounds=3))


def build_link_arrays(*layers):
    compiled = compile_text(MEMORY, {"network": {"qpu_count": 4}}, *layers)
    return lower_link_program(compiled.plan.evaluation)[0]


@pytest.mark.parametrize(
    "layer",
    [
        {"plan": {"partition": "graph", "remote_gate": "gate", "packing": "full"}},
        {"network": {"topology": "line"}, "plan": {"partition": "random", "remote_gate": "gate"}},
    ],
)
def test_shards_concatenate_to_the_whole_batch(layer):
    program = LinkProgram(build_link_arrays(layer))
    whole = program.simulate(3, 0, 2 * TILE_SHOTS + 300)
    shards = [program.simulate(3, 0, TILE_SHOTS), program.simulate(3, TILE_SHOTS, TILE_SHOTS + 300)]
    for qpu, buffer in enumerate(whole.events):
        assert np.array_equal(buffer, np.concatenate([shard.events[qpu] for shard in shards]))
    statistics = [shard.statistics for shard in shards]
    assert functools.reduce(LinkStatistics.merge, statistics) == whole.statistics


@pytest.mark.parametrize("group_count", [1, 5, 100])
def test_interleaved_runs_do_not_depend_on_their_step_size(group_count):
    program = LinkProgram(build_link_arrays({"qpu": {"t2": 2}}))
    shot_count = TILE_SHOTS + 700
    members = {key: LinkMember(program, key) for key in (1, 2)}
    runs = {key: LinkRun([members[key]], TILE_SHOTS, shot_count) for key in members}
    while not runs[1].is_finished:
        assert all(0 < run.advance(group_count) <= group_count for run in runs.values())
    for key, member in members.items():
        expected = program.simulate(key, TILE_SHOTS, shot_count)
        actual = member.take_output()
        assert all(map(np.array_equal, actual.events, expected.events))
        assert actual.statistics == expected.statistics


def test_events_do_not_depend_on_the_predicted_event_count():
    arrays = build_link_arrays({"qpu": {"t2": 2}})
    assert arrays["expected_event_count"] * TILE_SHOTS > 2048
    expected = LinkProgram(arrays).simulate(1, 0, TILE_SHOTS)
    actual = LinkProgram(arrays | {"expected_event_count": np.zeros(())}).simulate(1, 0, TILE_SHOTS)
    assert all(map(np.array_equal, actual.events, expected.events))
    assert actual.statistics == expected.statistics


@pytest.mark.parametrize(("t1", "is_packed"), [(2.0, False), (0.02, True), (1e-9, True)])
def test_packed_and_sparse_waiting_errors_follow_the_same_closed_form(t1, is_packed):
    """Qubit 0 is in |0> while it waits a geometric time for one pair."""
    times = {f"{name}_time": 0 for name in ("one_qubit_gate", "two_qubit_gate", "measurement")}
    compiled = compile_text(
        "R 0 1\nI[barrier] 0 1\nCZ 0 1\nM 0 1",
        IDEAL_NETWORK,
        {"network": {"qpu_count": 2}, "qpu": {"t1": t1, "t2": t1, "reset_time": 0, **times}},
        {"plan": {"partition": [0, 1], "remote_gate": "gate"}},
    )
    segments = lower_link_program(compiled.plan.evaluation)[0]["segments"]
    assert segments["is_packed"].any() == is_packed
    retention = np.exp(-1e-3 / t1)
    mean_retention = 0.05 * retention / (1 - 0.95 * retention)
    flips = simulate_batch(compiled, 400_000).get_samples("measurements")[:, 0]
    assert_rate(flips, (1 - mean_retention) / 2)


def test_occupancy_and_stall_time_of_one_deterministic_pair():
    compiled = compile_text(
        "CX 0 1",
        {"network": {"qpu_count": 2}, "link": {"success_probability": 1, "attempt_time": "3 ms"}},
        {"plan": {"partition": [0, 1], "remote_gate": "gate"}},
    )
    batch = simulate_batch(compiled, 70)
    protocol_time = 200e-6 + 500e-6
    assert batch.to_seconds(batch.get_mean("duration")) == pytest.approx(3e-3 + protocol_time)
    occupied_time = batch.to_seconds(batch.get_mean("qpu_occupied_time"))
    assert occupied_time == pytest.approx(2 * (3e-3 + protocol_time))
    assert batch.to_seconds(batch.get_mean("qpu_stall_time")) == pytest.approx(2 * 3e-3)


def count_sparse_events(buffer, packed_count, sparse_count):
    """Return the number of events of each sparse site in a QPU's buffer."""
    counts, position = np.zeros(sparse_count, int), 0
    while position < len(buffer):
        position += packed_count * TILE_SHOTS // 4
        offsets = np.ndarray(-(-sparse_count // MAX_BLOCK_SITES) + 1, np.int64, buffer, position)
        events = np.ndarray(offsets[-1], np.uint32, buffer, position + offsets.nbytes)
        position += offsets.nbytes + 8 * -(-offsets[-1] // 2)
        for index, block in enumerate(np.split(events, offsets[1:-1])):
            np.add.at(counts, index * MAX_BLOCK_SITES + (block[:-1] >> EVENT_SITE_SHIFT), 1)
    return counts


@pytest.mark.parametrize(("t2", "short_t2", "row_count"), [(4, 4, 1), (4, 1.1, 4), (80, 2, 32)])
def test_thinned_envelopes_give_each_site_its_mean_error_rate(t2, short_t2, row_count):
    """A site of QPU 1, which has `short_t2`, has `row_count` rows."""
    override = {"qpus": [1], "t1": short_t2, "t2": short_t2}
    qpu = {"t1": t2, "t2": t2, "override": [override] * (short_t2 < t2)}
    layer = {"qpu": qpu, "plan": {"partition": "graph", "remote_gate": "gate"}}
    evaluation = compile_text(MEMORY, {"network": {"qpu_count": 4}}, layer).plan.evaluation
    arrays, sites = lower_link_program(evaluation)
    assert np.bincount(arrays["idle_sites"]["site"] + 1)[1:].max() >= row_count
    circuit, shot_count = evaluation.distributed.circuit, 4 * t2 * TILE_SHOTS
    buffers = LinkProgram(arrays).simulate(5, 0, shot_count).events
    for qpu, buffer in enumerate(buffers):
        sizes = [np.diff(offsets)[qpu] for offsets in (sites.packed_offsets, sites.sparse_offsets)]
        counts = count_sparse_events(buffer, *sizes)
        operations = circuit.operations[sites.operation_sites < -1]
        operations = operations[evaluation.distributed.qubit_qpus[operations["a"]] == qpu]
        expected = circuit.channels1[operations["argument"]].sum(axis=1) * shot_count
        # The pilot's means come from one draw per shot and interval, without envelopes.
        assert (np.abs(counts - expected) < 5 * np.sqrt(expected + 1) + 0.1 * expected).all()
        assert counts.sum() == pytest.approx(expected.sum(), rel=0.05)


def test_waiting_errors_of_a_lane_group_are_independent():
    """All lanes share one process of candidates, whose rate follows the slowest lane's wait."""
    times = {f"{name}_time": 0 for name in ("one_qubit_gate", "two_qubit_gate", "measurement")}
    compiled = compile_text(
        "R 0 1\nI[barrier] 0 1\nCZ 0 1\nM 0 1",
        IDEAL_NETWORK,
        {"network": {"qpu_count": 2}, "qpu": {"t1": 0.3, "t2": 0.3, "reset_time": 0, **times}},
        {"plan": {"partition": [0, 1], "remote_gate": "gate"}},
    )
    assert not lower_link_program(compiled.plan.evaluation)[0]["segments"]["is_packed"].any()
    flips = simulate_batch(compiled, 1 << 20).get_samples("measurements")[:, 0]
    flips, retention = flips.reshape(-1, LANE_COUNT), np.exp(-1e-3 / 0.3)
    probability = (1 - 0.05 * retention / (1 - 0.95 * retention)) / 2
    for lane_flips in flips.T:
        assert_rate(lane_flips, probability)
    for count in range(6):
        assert_rate(flips.sum(axis=1) == count, stats.binom.pmf(count, LANE_COUNT, probability))


@pytest.mark.parametrize("kind", [PLAIN_REQUEST, DIRECT_REQUEST])
@pytest.mark.parametrize("attempt_time", [1e-3, 1.234567e-3])
def test_general_code_serves_usual_requests_with_equal_results(kind, attempt_time):
    """The tests of the physics trace their requests, and so run only the general code."""
    text = generate_circuit_text("surface_code:rotated_memory_x", 7, 5, 0)
    plan = {"partition": "random", "remote_gate": "gate", "packing": "none"}
    layer = {"network": {"qpu_count": 5}, "link": {"attempt_time": attempt_time}, "plan": plan}
    evaluation = compile_text(text, layer, {"qpu": {"t2": 30}}).plan.evaluation
    arrays = lower_link_program(reschedule(evaluation, 0))[0]
    steps = arrays["steps"].copy()
    is_usual = steps["kind"] == USUAL_REQUEST
    assert is_usual.sum() > 500
    steps["kind"][is_usual] = kind
    actual, expected = (
        LinkProgram(each).simulate(1, 0, 500) for each in (arrays, arrays | {"steps": steps})
    )
    assert all(map(np.array_equal, actual.events, expected.events))
    assert actual.statistics == expected.statistics


@pytest.mark.parametrize("prefetch_depth", [0, None])
@pytest.mark.parametrize(
    "layer",
    [
        {},
        {"plan": {"remote_gate": "state"}, "network": {"data_qubits": 6}},
        {"network": {"topology": "line"}, "qpu": {"t2": 0.05}},
    ],
)
def test_width_of_the_clocks_changes_no_result_of_a_long_shot(layer, prefetch_depth):
    text = generate_circuit_text("surface_code:rotated_memory_x", 3, 100, 0)
    plan = {"partition": "graph", "remote_gate": "gate", "packing": "none"}
    compiled = compile_text(text, {"network": {"qpu_count": 3}, "plan": plan}, layer)
    arrays = lower_link_program(reschedule(compiled.plan.evaluation, prefetch_depth))[0]
    assert arrays["inputs"].dtype == INPUT
    wide_times = {name: arrays[name].astype(WIDE_INPUT) for name in ("inputs", "finish_times")}
    actual, expected = (
        LinkProgram(each).simulate(1, 0, 500) for each in (arrays, arrays | wide_times)
    )
    assert all(map(np.array_equal, actual.events, expected.events))
    assert actual.statistics == expected.statistics
