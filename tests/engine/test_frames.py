"""The QPUs' noise samplers against the channels' closed forms."""

from itertools import pairwise

import numpy as np
import pytest
from scipy import stats

from qpunet.simulation.compiler.lowering.frame_channels import split_depolarization
from qpunet.simulation.compiler.lowering.link_sites import lower_link_program
from qpunet.simulation.engine.frame_format import DENSITY_BITS, MAX_BLOCK_SITES
from qpunet.simulation.engine.frames import FrameProgram, FrameRun
from qpunet.simulation.engine.links import LinkProgram
from qpunet.simulation.engine.local import exchange_corrections
from qpunet.simulation.engine.streams import TILE_SHOTS, TILE_WORDS
from qpunet.support.arrays import map_arrays
from tests.support.decoding import generate_memory
from tests.support.simulation import IDEAL_NETWORK, compile_text, simulate_batch
from tests.support.timelines import CERTAIN_LINKS, simulate_cut

SITE_COUNT, SHOT_COUNT = 150, 8 * TILE_SHOTS
MIN_P_VALUE = 1e-5


def sample_paulis(channel):
    """Return the Pauli (X = 1, Z = 2) of each shot and site, read by a Bell measurement."""
    qubits = " ".join(map(str, range(2 * SITE_COUNT)))
    halves = " ".join(map(str, range(0, 2 * SITE_COUNT, 2)))
    noise = f"PAULI_CHANNEL_1{channel} {halves}"
    text = f"H {halves}\nCX {qubits}\n{noise}\nCX {qubits}\nH {halves}\nM {qubits}"
    network = {"network": {"qpu_count": 1, "data_qubits": 2 * SITE_COUNT}}
    batch = simulate_batch(compile_text(text, IDEAL_NETWORK, network), SHOT_COUNT)
    results = batch.get_samples("measurements").astype(np.uint8)
    return 2 * results[:, ::2] + results[:, 1::2]


def assert_binomial(counts, trial_count, probability):
    """Assert the mean and the variance of independent binomial `counts`."""
    mean = trial_count * probability
    statistic = ((counts - mean) ** 2).sum() / (mean * (1 - probability))
    assert MIN_P_VALUE < stats.chi2.sf(statistic, counts.size) < 1 - MIN_P_VALUE


@pytest.mark.parametrize(
    "channel",
    [(0.001, 0.0005, 0.002), (0.01, 0.01, 0.01), (0.02, 0.03, 0.3), (0.25,) * 3, (0.3, 0.3, 0.3)],
)
def test_sites_and_shots_have_independent_errors_of_the_channel(channel):
    paulis, (x, y, z), total = sample_paulis(channel), channel, sum(channel)
    probabilities = np.array([1 - total, x, z, y])
    expected_pairs = np.outer(probabilities, probabilities).ravel() * paulis.size / 2
    # Neighbours across sites, bits, words, vectors and tiles.
    for distance in (1, *(SITE_COUNT * shot_count for shot_count in (1, 64, 1024, TILE_SHOTS))):
        pairs = paulis.reshape(-1, 2, distance)
        counts = np.bincount((4 * pairs[:, 0] + pairs[:, 1]).ravel(), minlength=16)
        assert stats.chisquare(counts, expected_pairs).pvalue > MIN_P_VALUE
    errors = (paulis > 0).reshape(-1, TILE_SHOTS, SITE_COUNT)
    assert_binomial(errors.sum(axis=1), TILE_SHOTS, total)
    assert_binomial(errors.sum(axis=(0, 2)), len(errors) * SITE_COUNT, total)


def test_sites_of_several_blocks_keep_their_own_rates_and_order():
    """Each result sees the errors before it, so a late or early flip moves to another detector."""
    rates, round_count = (0.002, 0.01), MAX_BLOCK_SITES + 500
    body = "".join(f"X_ERROR({rate}) 0\nM 0\nDETECTOR rec[-1] rec[-2]\n" for rate in (*rates, 0))
    text = f"M 0\nREPEAT {round_count} {{\n{body}}}"
    compiled = compile_text(text, IDEAL_NETWORK, {"network": {"qpu_count": 1}})
    counts = simulate_batch(compiled, TILE_SHOTS).get_samples("detectors").sum(axis=0)
    for index, rate in enumerate(rates):
        assert_binomial(counts[index::3], TILE_SHOTS, rate)
    assert not counts[2::3].any()


def test_link_events_reach_sites_beyond_16_bits():
    """Both qubits wait for one pair of 10 ms in every round, and relax meanwhile."""
    round_count, shot_count = 40_000, 1024
    body = "CZ 0 1\nM 0 1\nDETECTOR rec[-1] rec[-3]\nDETECTOR rec[-2] rec[-4]"
    batch = simulate_cut(
        f"M 0 1\nREPEAT {round_count} {{\n{body}\n}}",
        [0, 1],
        shot_count,
        network={"comm_qubits": 1},
        qpu={"t1": 0.5, "t2": 0.5},
        **CERTAIN_LINKS,
    )
    sites = lower_link_program(batch.compiled.plan.evaluation)[1]
    assert sites.sparse_offsets[-1] > 1 << 16
    counts = batch.get_samples("detectors").sum(axis=0)
    assert_binomial(counts, shot_count, (1 - np.exp(-0.01 / 0.5)) / 2)


def test_corrections_that_only_reach_records_travel_in_one_message(tmp_path):
    """QPUs 0 and 1 depend on each other in every round. QPU 2 only receives the results."""
    text = "REPEAT 10 {\nCX 0 1\nH 0 1\nCZ 0 1\nR 2\nCX 1 2\nM 2\n}\nM 0 1"
    plan = {"partition": [0, 1, 2], "remote_gate": "gate", "packing": "none"}
    compile_text(text, {"network": {"qpu_count": 3}, "plan": plan}).write_programs(tmp_path)
    peers = map_arrays(tmp_path / "qpu-1.bin")["outgoing"]["peer"].tolist()
    assert peers.count(0) > 5
    assert peers.count(2) == 1


def test_depolarization_and_remainder_compose_to_the_channel():
    generator = np.random.default_rng(0)
    channels = generator.dirichlet([1] * 4, 500) * 10 ** generator.uniform(-3, 0, (500, 1))
    channels[:, 0] = 0
    densities, remainders = split_depolarization(channels)
    density = densities[:, None] / 2**DENSITY_BITS
    assert 0 < np.count_nonzero(densities) < len(channels)
    assert remainders.min() >= 0
    assert remainders.sum(axis=1).max() <= 1
    np.testing.assert_allclose(density / 4 + (1 - density) * remainders[:, 1:], channels[:, 1:])


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    directory = tmp_path_factory.mktemp("programs")
    sections = {"network": {"qpu_count": 2, "data_qubits": 9}, "qpu": {"t2": 2}}
    compile_text(generate_memory(distance=3, noise=0.005), sections).write_programs(directory)
    links = LinkProgram(map_arrays(directory / "link.bin"))
    return links, [map_arrays(directory / f"qpu-{qpu}.bin") for qpu in range(2)]


def test_records_do_not_depend_on_the_initial_event_capacity(programs):
    links, qpu_arrays = programs
    buffers, records = links.simulate(1, 0, 5000).events, []
    for fraction in (1, 0):
        runs = []
        for arrays, buffer in zip(qpu_arrays, buffers, strict=True):
            program = FrameProgram(arrays)
            program.sizes["local_events"] *= fraction
            runs.append(FrameRun(program, 1, 5000, [buffer]))
        exchange_corrections(runs)
        records.append([run.get_record() for run in runs])
    assert records[0] == records[1]


def test_any_range_of_tiles_runs_alone_with_the_bits_of_the_whole_batch(programs):
    links, qpu_arrays = programs

    def compute_records(*tile_bounds):
        """The link events arrive in one buffer for each interval of `tile_bounds`."""
        bounds = [tile * TILE_SHOTS for tile in tile_bounds]
        buffers = [
            links.simulate(1, start, stop - start).events for start, stop in pairwise(bounds)
        ]
        runs = [
            FrameRun(FrameProgram(arrays), 1, bounds[-1] - bounds[0], events, bounds[0])
            for arrays, *events in zip(qpu_arrays, *buffers, strict=True)
        ]
        exchange_corrections(runs)
        return np.concatenate([run.records for run in runs])

    expected = compute_records(0, 4)
    for tile_bounds in ((0, 1, 4), (3, 4), (1, 2, 4)):
        actual = compute_records(*tile_bounds)
        assert np.array_equal(actual, expected[:, tile_bounds[0] * TILE_WORDS :])


@pytest.mark.parametrize(("tile_count", "missing_size"), [(1, 0), (3, 0), (2, 8)])
def test_link_events_of_the_wrong_size_are_rejected(programs, tile_count, missing_size):
    links, qpu_arrays = programs
    buffer = links.simulate(1, 0, tile_count * TILE_SHOTS).events[0]
    buffers = [buffer[: len(buffer) - missing_size]]
    with pytest.raises(ValueError, match="link_events"):
        FrameRun(FrameProgram(qpu_arrays[0]), 1, 2 * TILE_SHOTS, buffers)
