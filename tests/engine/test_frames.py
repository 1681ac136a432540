"""The QPUs' noise samplers against the channels' closed forms."""

import numpy as np
import pytest
from scipy import stats

from qpunet.arrays import map_arrays
from qpunet.compiler.lowering.frame_channels import split_depolarization
from qpunet.engine.frame_format import DENSITY_BITS
from qpunet.engine.frames import FrameProgram, FrameRun
from qpunet.engine.links import LinkProgram
from qpunet.engine.local import exchange_corrections
from qpunet.engine.streams import TILE_SHOTS
from tests.support.decoding import generate_memory
from tests.support.simulation import IDEAL_NETWORK, compile_text, simulate_batch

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


@pytest.mark.parametrize(("tile_count", "missing_size"), [(1, 0), (3, 0), (2, 8)])
def test_link_events_of_the_wrong_size_are_rejected(programs, tile_count, missing_size):
    links, qpu_arrays = programs
    buffer = links.simulate(1, 0, tile_count * TILE_SHOTS).events[0]
    buffers = [buffer[: len(buffer) - missing_size]]
    with pytest.raises(ValueError, match="link_events"):
        FrameRun(FrameProgram(qpu_arrays[0]), 1, 2 * TILE_SHOTS, buffers)
