"""Results just beyond the sizes and values at which the compiler or the engine changes course."""

import math

import numpy as np
import pydantic
import pytest

from qpunet.simulation.compiler.lowering import link_claims
from qpunet.simulation.engine.clock_sampler import ClockSampler
from qpunet.support.errors import InvalidInputError, RefusalError
from tests.support.decoding import generate_memory
from tests.support.distributions import assert_rate
from tests.support.simulation import IDEAL_NETWORK, compile_plan_file, compile_text, simulate_batch
from tests.support.timelines import INSTANT_OPERATIONS, get_mean_duration, simulate_cut

CERTAIN_LINK = {"success_probability": 1, "attempt_time": 0.01, "cutoff": "inf"}


def compile_gates(text, schedule, **sections):
    plan = {"version": 2, "placement": [0, 1], "schedule": {"order": "circuit"} | schedule}
    defaults = {"network": {"qpu_count": 2}, "link": CERTAIN_LINK}
    return compile_plan_file(text, plan, IDEAL_NETWORK, INSTANT_OPERATIONS, defaults, sections)


@pytest.mark.parametrize("comm_qubits", [8, 9, 16, 39, 40, 1000])
def test_every_communication_qubit_stores_a_pair(comm_qubits):
    schedule = {"prefetch_timers": [{"request": gate} for gate in range(40)]}
    text = "I[delay=1s] 0 1\n" + "CX 0 1\n" * 40
    batch = simulate_batch(compile_gates(text, schedule, network={"comm_qubits": comm_qubits}), 1)
    assert get_mean_duration(batch) == pytest.approx(1 + 0.01 * (math.ceil(40 / comm_qubits) - 1))


@pytest.mark.parametrize(
    ("plan", "topology"),
    [
        ({"remote_gate": "gate", "packing": "none"}, "all_to_all"),
        ({"remote_gate": "gate", "packing": "full"}, "all_to_all"),
        ({"remote_gate": "state"}, "line"),
    ],
)
def test_sliding_pools_give_the_times_of_pools_in_place(monkeypatch, plan, topology):
    text = generate_memory(distance=5, rounds=6, noise=0.001)
    network = {"qpu_count": 3, "comm_qubits": 6, "data_qubits": 20, "topology": topology}
    plan = plan | {"partition": "random", "prefetch_depth": 6, "effort": 0.1}
    clocks = []
    for size in (1000, 5):
        monkeypatch.setattr(link_claims, "_MIN_SLIDING_SIZE", size)
        pilot = compile_text(text, {"network": network, "plan": plan}).plan.evaluation.pilot
        assert pilot.timeline.claims["padding"].any() == (size == 5)
        (sampler := ClockSampler(pilot.timeline, pilot.faults)).run(0)
        clocks.append(sampler.clocks[: len(pilot.timeline.steps) + 1])
    assert np.array_equal(*clocks)


def test_end_in_a_large_pool_does_not_shift_the_pool():
    schedule = {"prefetch_timers": [{"request": gate} for gate in range(80)]}
    compiled = compile_gates("CX 0 1\n" * 80, schedule, network={"comm_qubits": 64})
    assert compiled.plan.evaluation.pilot.timeline.claims["padding"].all()


def test_one_qubit_too_few_delays_only_the_last_pair():
    """Requests in a chain cannot borrow, so their pool needs no notice between the gates."""
    schedule = {"prefetch_timers": [{"request": gate} for gate in range(40)]}
    sections = {"network": {"comm_qubits": 39}, "link": {"attempt_time": 0.001}}
    sections["qpu"] = {"two_qubit_gate_time": 2e-4, "measurement_time": 5e-4}
    compiled = compile_gates("I[delay=1s] 0 1\n" + "CX 0 1\n" * 40, schedule, **sections)
    assert get_mean_duration(simulate_batch(compiled, 1)) == pytest.approx(1 + 40 * 2e-4 + 5e-4)


def test_pools_beyond_the_register_limit_are_refused():
    sections = {"network": {"comm_qubits": 10**6}, "link": {"max_parallel_attempts": 1}}
    schedule = {"prefetch_depth": 1, "prefetch_timers": []}
    with pytest.raises(RefusalError, match=r"registers, above the limit .* network.comm_qubits"):
        compile_gates("REPEAT 420000 {\nCX 0 1\n}", schedule, **sections)


def test_sums_over_many_pairs_stay_exact():
    """Each pair is 0.77777 s old, and the sum of their ticks exceeds 2^24 by far."""
    gate_count = 150_000
    schedule = {"prefetch_timers": [{"request": 0}]}
    schedule["prefetch_timers"] += [{"request": x + 1, "after": x} for x in range(gate_count - 1)]
    text = f"REPEAT {gate_count} {{\nI[delay=787.77ms] 0 1\nCX 0 1\n}}"
    compiled = compile_gates(text, schedule | {"borrow_depth": 0}, link={"memory_t2": 100})
    batch = simulate_batch(compiled, 1)
    mean_age_s = batch.to_seconds(batch.get_mean("pair_age")) / gate_count
    assert mean_age_s == pytest.approx(0.77777, rel=2e-4)
    assert 1 - batch.mean_pair_fidelity == pytest.approx(-math.expm1(-0.77777 / 50) / 2, rel=2e-4)


def test_search_for_attempts_resumes_where_the_last_one_began():
    """Otherwise each wait walks back from the end of the log, which takes quadratic time."""
    text = "REPEAT 200 {\nCX 0 1\nH 0 1\n}"
    evaluation = compile_gates(text, {"prefetch_depth": 0}, qpu={"attempt_dephasing": 1e-6})
    pilot = evaluation.plan.evaluation.pilot
    first_waits = pilot.attempt_faults._replace(
        attempt_sites=pilot.attempt_faults.attempt_sites[:4]
    )
    attempts = (first_waits, pilot.problem.routes.links)
    sampler = ClockSampler(pilot.timeline, pilot.faults, attempts=attempts)
    sampler.run(0)
    blocks, cursors = sampler._log._arrays[3:5]
    assert sampler.attempt_sums.all()
    assert (blocks["previous"][cursors] == -1).all() and (blocks["next"][cursors] >= 0).all()


@pytest.mark.parametrize("cutoff", [0.1, "inf"])
@pytest.mark.parametrize("attempt_time", [1, 2, 1000])
def test_pair_time_beyond_63_bits_of_picoseconds(attempt_time, cutoff):
    link = {"success_probability": 2e-8, "attempt_time": attempt_time, "cutoff": cutoff}
    batch = simulate_cut("R 0 1\nCX 0 1\nM 0 1", [0, 1], 10_000, link=link)
    assert get_mean_duration(batch) == pytest.approx(attempt_time / 2e-8, rel=0.05)


@pytest.mark.parametrize("attempt_time", [0.01, 1])
def test_policy_of_very_slow_links_fits_a_plan_file(attempt_time):
    text = generate_memory(distance=3, rounds=3, noise=0.001)
    sections = {"network": {"qpu_count": 3, "data_qubits": 8}}
    sections["link"] = {"success_probability": 2e-8, "attempt_time": attempt_time}
    plan = {"partition": "contiguous", "remote_gate": "gate", "effort": 0.1}
    planned = compile_text(text, sections, {"plan": plan})
    assert 1e17 < planned.plan.evaluation.policy.task_timers["delay"].max() <= 5e17
    saved = compile_plan_file(text, planned.export_plan(resolve_policy=True), sections)
    assert saved.program_digest == planned.program_digest


@pytest.mark.parametrize("attempt_time", [1e7, 1e9])
def test_attempt_time_may_exceed_63_bits_of_picoseconds(attempt_time):
    link = {"success_probability": 1, "attempt_time": attempt_time}
    batch = simulate_cut("CX 0 1\nH 0 1\nCX 0 1", [0, 1], 64, link=link, network={"comm_qubits": 1})
    assert get_mean_duration(batch) == pytest.approx(2 * attempt_time)


@pytest.mark.parametrize(
    ("hop_count", "round_count", "parallel_count"), [(1, 2, 1), (1, 1, 4), (2, 0, 1), (3, 1, 1)]
)
@pytest.mark.parametrize("deadline", [0.003, 0.03, 10])
def test_lower_bound_covers_a_deadline(hop_count, round_count, parallel_count, deadline):
    link = {"purification_rounds": round_count, "max_parallel_attempts": parallel_count}
    link["override"] = [{"qpus": [0, 1], "deadline": deadline}]
    sections = {"network": {"topology": "line"}, "link": link}
    batch = simulate_cut("CX 0 1 2 3 4 5", [0, hop_count] * 3, 5000, **sections)
    bound = batch.compiled.summary["predicted"]["duration_lower_bound_s"]
    assert get_mean_duration(batch) / 10 < bound <= 1.03 * get_mean_duration(batch)


def test_overrides_of_one_qpu_are_checked_together():
    def compile_overrides(*values):
        qpu = {"t2": 10, "override": [{"qpus": [0]} | entry for entry in values]}
        text = "I[delay=1s] 0\nM 0"
        return compile_text(text, {"network": {"qpu_count": 1}}, INSTANT_OPERATIONS, {"qpu": qpu})

    flips = simulate_batch(compile_overrides({"t1": 1}, {"t2": 1}), 50_000)
    assert_rate(np.ravel(flips.get_samples("measurements")), -math.expm1(-1) / 2)
    with pytest.raises(InvalidInputError, match=r"override\[1\].t2 = .* override\[0\].t1 = 6"):
        compile_overrides({"t1": 6}, {"t2": "inf"})
    with pytest.raises(pydantic.ValidationError, match="on QPU 0"):
        compile_overrides({"t1": 6, "t2": "inf"})


def test_batch_whose_sums_could_overflow_is_refused():
    """1,000 pairs are each stored for about 5e8 ticks."""
    schedule = {"prefetch_timers": [{"request": gate} for gate in range(1000)]}
    text, network = "I[delay=5000.00001s] 0 1\n" + "CX 0 1\n" * 1000, {"comm_qubits": 1000}
    batch = simulate_batch(compile_gates(text, schedule, network=network, batch_size=1 << 23), 64)
    assert batch.to_seconds(batch.get_mean("pair_age")) == pytest.approx(4999990, rel=2e-4)
    with pytest.raises(RefusalError, match="batch_size = 16777216, a batch's sum of pair_age"):
        compile_gates(text, schedule, network=network, batch_size=1 << 24)
