import collections
import subprocess
import sys

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding import parity_checks
from qpunet.simulation.decoding.packed_rows import (
    RecordBlocks,
    convert_to_bytes,
    list_defects,
    transpose_parities,
)
from qpunet.simulation.decoding.parity_checks import find_parity_checks
from qpunet.simulation.decoding.readout import SAMPLE_KINDS, extract_samples, get_bit_count
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.errors import InvalidInputError
from tests.support.decoding import (
    QPU_COUNT,
    create_readout,
    create_tallier,
    generate_memory,
    generate_repetition_codes,
    sample_shots,
    tally_shots,
)
from tests.support.distributions import compute_parities, find_constant_parities, reduce_rows
from tests.support.random_circuits import generate_random_circuit


def remove_observables(text):
    return "\n".join(line for line in text.splitlines() if "OBSERVABLE_INCLUDE" not in line)


def sample_noiseless(text):
    circuit = stim.Circuit(text).without_noise()
    return circuit.compile_sampler(seed=1).sample(circuit.num_measurements + 64)


@pytest.mark.parametrize("kind", SAMPLE_KINDS)
@pytest.mark.parametrize("shot_count", [1, 64, 1001])
def test_samples_equal_stims(kind, shot_count):
    text = (
        "X 0 1 3\n"
        + generate_memory(rounds=20, noise=0.02)
        + "\nX 50\nM 50\nDETECTOR\nDETECTOR rec[-1]"
    )
    shots = sample_shots(text, shot_count)
    readout, reference = create_readout(text), stim.Circuit(text).reference_sample()
    samples = extract_samples(readout, shots.records, shot_count, kind, reference)
    expected = getattr(shots, kind)
    assert get_bit_count(readout, kind) == expected.shape[1]
    np.testing.assert_array_equal(samples, np.packbits(expected, axis=1, bitorder="little"))


@pytest.mark.parametrize("shot_count", [1, 63, 65, 70_001])
def test_detection_events_count_on_the_qpu_of_the_last_record(shot_count):
    text = generate_repetition_codes([0.3, 0.2])
    shots = sample_shots(text, shot_count)
    last_records = np.array([2, 1, 5, 4])
    expected = np.bincount(last_records % QPU_COUNT, shots.detectors.sum(axis=0), QPU_COUNT)
    tally = tally_shots(text, "auto", shots)
    assert tally.qpu_detection_events == expected.tolist()
    assert tally.shot_count == shot_count
    assert tally.errors == (shots.measurements.reshape(-1, 2, 3).sum(axis=2) > 1).any(axis=1).sum()


def test_shots_beyond_shot_count_are_ignored():
    text = generate_repetition_codes([0.3])
    shots = sample_shots(text, 128)
    tally = create_tallier(text, "none").tally(shots.records, 70)
    assert tally.errors == shots.observables[:70].sum()
    assert sum(tally.qpu_detection_events) == shots.detectors[:70].sum()


@pytest.mark.parametrize(("postselected", "columns"), [((0, 3), [0, 3]), ("all", [0, 1, 2, 3])])
def test_discarded_shots_count_as_shots_and_events_but_not_as_errors(postselected, columns):
    text = generate_repetition_codes([0.3, 0.2])
    shots = sample_shots(text, 5000)
    is_discarded = shots.detectors[:, columns].any(axis=1)
    failures = shots.measurements[~is_discarded].reshape(-1, 2, 3).sum(axis=2) > 1
    tally = tally_shots(text, "auto", shots, postselected)
    assert (tally.shot_count, tally.discards) == (5000, is_discarded.sum())
    assert tally.observable_errors == failures.sum(axis=0).tolist()
    assert tally.errors == failures.any(axis=1).sum() > 0
    assert sum(tally.qpu_detection_events) == shots.detectors.sum()


def test_postselection_of_a_missing_detector_is_invalid():
    with pytest.raises(InvalidInputError, match="index 2, but the circuit has 2 detectors"):
        create_readout(generate_repetition_codes([0.1]), (2,))


@pytest.mark.parametrize("qubit_count", [2, 9, 16, 17])
def test_ghz_state_outcomes(qubit_count):
    qubits = " ".join(map(str, range(qubit_count)))
    gates = " ".join(f"0 {qubit}" for qubit in range(1, qubit_count))
    text = f"H 0\nCX {gates}\nX 1\nX_ERROR(0.02) {qubits}\nM {qubits}"
    shots = sample_shots(text, 3001)
    tally = tally_shots(text, "auto", shots)
    ones = (shots.measurements ^ (np.arange(qubit_count) == 1)).sum(axis=1)
    assert tally.impossible_shots == np.sum(ones % qubit_count != 0) > 0
    if qubit_count <= 16:
        outcomes = shots.measurements @ (1 << np.arange(qubit_count))
        assert tally.outcome_counts == collections.Counter(outcomes.tolist())
    else:
        assert tally.measurement_counts == shots.measurements.sum(axis=0).tolist()


def test_outcomes_exclude_discarded_shots():
    text = "X_ERROR(0.3) 0\nX 1\nM 0 1\nDETECTOR rec[-2]"
    shots = sample_shots(text, 500)
    tally = tally_shots(text, "auto", shots, "all")
    assert tally.outcome_counts == {0b10: 500 - shots.detectors.sum()}
    assert tally.impossible_shots == 0


def test_circuit_without_measurements_has_one_outcome():
    tally = create_tallier("H 0", "auto").tally(np.zeros((0, 2), np.uint64), 70)
    assert (tally.outcome_counts, tally.impossible_shots) == ({0: 70}, 0)


@pytest.mark.parametrize("seed", range(40))
def test_parity_checks_span_the_constant_parities(seed):
    text = remove_observables(generate_random_circuit(seed, 2 + seed % 6, 40 + 15 * seed))
    expected = find_constant_parities(sample_noiseless(text))
    checks = find_parity_checks(parse_circuit(text)).to_matrix(expected.shape[1]).toarray()
    assert len(checks) == len(expected)
    np.testing.assert_array_equal(reduce_rows(checks)[0], reduce_rows(expected)[0])


def test_parity_checks_drop_dead_columns_but_keep_those_of_later_feedback(monkeypatch):
    widths, grow_gauges = [], parity_checks._grow_gauges

    def record_width(gauges, position):
        widths.append(gauges.frames.shape[1])
        return grow_gauges(gauges, position)

    monkeypatch.setattr(parity_checks, "_grow_gauges", record_width)
    repeat = "REPEAT 3000 {\nH 0\nMR 0\n}\n"
    text = f"{repeat}H 1\nM 1\nMR 1\n{repeat}CX rec[-3001] 2\nM 2"
    checks = find_parity_checks(parse_circuit(text))
    rows = [checks.get_set(index) for index in range(checks.set_count)]
    assert rows == [[3000, 3001], [3000, 6002]]
    assert max(widths) <= 5


def test_impossible_shots_of_a_surface_code():
    text = remove_observables(generate_memory(distance=7, noise=0.0003))
    shots, noiseless = sample_shots(text, 2000), sample_noiseless(text)
    parities = find_constant_parities(noiseless)
    expected = compute_parities(shots.measurements ^ noiseless[0], parities).any(axis=1).sum()
    assert 0 < tally_shots(text, "auto", shots).impossible_shots == expected < 2000


def test_loading_kernels_imports_no_decoder_library():
    program = (
        "import sys; from qpunet.simulation.decoding.tally import load_kernels; load_kernels(); "
        "print(sorted({'stim', 'pymatching', 'ldpc', 'pydantic'} & set(sys.modules)))"
    )
    assert subprocess.check_output([sys.executable, "-c", program], text=True).strip() == "[]"


@pytest.mark.parametrize("row_count", [511, 512, 513, 1200])
def test_transposition_covers_full_and_partial_tiles(row_count):
    bits = np.random.default_rng(row_count).random((row_count, 640)) < 0.5
    blocks = RecordBlocks.from_rows(
        np.packbits(bits, axis=1, bitorder="little").view(np.uint64), 640
    )
    rows = SetTable.from_sizes(np.ones(row_count, np.int32), np.arange(row_count, dtype=np.int32))
    shots = convert_to_bytes(transpose_parities(blocks, rows, 640), row_count)
    np.testing.assert_array_equal(shots, np.packbits(bits.T, axis=1, bitorder="little"))


@pytest.mark.parametrize("density", [0, 0.02, 0.25, 1])
def test_defect_lists_hold_the_set_bits_of_each_shot(density):
    bits = np.random.default_rng(0).random((100, 320)) < density
    offsets, defects = list_defects(np.packbits(bits, axis=1, bitorder="little").view(np.uint64))
    assert offsets.tolist() == [0, *np.cumsum(bits.sum(axis=1))]
    assert defects.tolist() == np.nonzero(bits)[1].tolist()
