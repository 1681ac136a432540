"""A batch's bits depend on its configuration and index, and on nothing else."""

import hashlib
import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__

from qpunet.simulation.circuit.codes import build_surface_code, generate_code_memory
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.decoding.correlated.matcher import CorrelatedMatcher
from qpunet.simulation.decoding.models import build_decoder_model
from qpunet.simulation.decoding.packed_rows import convert_to_words
from qpunet.support.arrays import pack_arrays
from tests.support.decoding import create_model
from tests.support.random_circuits import generate_random_circuit
from tests.support.simulation import compile_text, simulate_batch

SURFACE_CODE = generate_circuit_text("surface_code:rotated_memory_x", 5, 3, 0.002)
NOISY_NETWORK = {
    "network": {"qpu_count": 4, "data_qubits": 14},
    "link": {"memory_t1": 1, "memory_t2": 0.5, "cutoff": 0.03},
    "qpu": {"t1": 20},
}
SMALL_NETWORK = NOISY_NETWORK | {"network": {"qpu_count": 3, "data_qubits": 7}}
REPEATER_NETWORK = {
    "network": {"topology": "line", "data_qubits": 3},
    "link": {"purification_rounds": 1, "cutoff": 0.2},
}
CASES = [
    (SURFACE_CODE, NOISY_NETWORK),
    (SURFACE_CODE, NOISY_NETWORK, {"plan": {"remote_gate": "state"}}),
    (generate_random_circuit(0, 8, 150), NOISY_NETWORK, REPEATER_NETWORK),
]


DECODERS = ("matching", "matching-correlated", "pymatching-correlated", "bp-ensemble", "bposd")


def compute_fingerprints():
    batches = [simulate_batch(compile_text(*case), 5000, batch_index=3) for case in CASES]
    return [[b.compiled.program_digest, b.digest, repr(b.statistics)] for b in batches]


def compute_model_digests():
    digests = {}
    for noise in (0.0005, 0.001, 0.002, 0.005):
        text = generate_circuit_text("surface_code:rotated_memory_x", 3, 3, noise)
        circuit = compile_text(text, SMALL_NETWORK).plan.evaluation.distributed.circuit
        for name in DECODERS:
            model = pack_arrays(build_decoder_model(name, circuit))
            digests[f"{name} {noise}"] = hashlib.sha256(model).hexdigest()
    return digests


def compute_correlated_matchings():
    """Stim's shots depend on its vector width, so random bits are the syndromes."""
    text = generate_code_memory(build_surface_code(9), 4, 0.003, erasure=0.01)
    model = create_model(text, "matching-correlated")
    bits = np.random.default_rng(0).random((300, len(model["node_detectors"]))) < 0.05
    syndromes = convert_to_words(np.packbits(bits, axis=1, bitorder="little"), bits.shape[1])
    return [values.tolist() for values in CorrelatedMatcher(model).decode(syndromes)]


def call_without_vector_extensions(function):
    environment = {
        "NUMBA_CPU_NAME": "generic",
        "NUMBA_CPU_FEATURES": "",
        "NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__),
        "OMP_NUM_THREADS": "1",
        "PYTHONHASHSEED": "1",
    }
    program = (
        "import json; from tests.physics import test_reproducibility as module; "
        f"print(json.dumps(module.{function.__name__}()))"
    )
    output = subprocess.check_output(
        [sys.executable, "-c", program], env=os.environ | environment, cwd=Path(__file__).parents[2]
    )
    return json.loads(output)


def test_plans_and_shots_are_identical_on_a_processor_without_vector_extensions():
    assert call_without_vector_extensions(compute_fingerprints) == compute_fingerprints()


def test_decoder_models_are_identical_on_a_processor_without_vector_extensions(monkeypatch):
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-FMA,-AVX2")
    assert call_without_vector_extensions(compute_model_digests) == compute_model_digests()


def test_correlated_matchings_are_identical_on_a_processor_without_vector_extensions():
    expected = compute_correlated_matchings()
    assert call_without_vector_extensions(compute_correlated_matchings) == expected


@pytest.mark.parametrize("case", CASES, ids=["auto", "state", "repeaters"])
def test_any_shot_count_gives_an_exact_prefix(case):
    compiled = compile_text(*case)
    expected = simulate_batch(compiled, 8192).get_samples("measurements")
    previous = None
    for shot_count in (1, 63, 64, 65, 257, 4095, 4096, 4097):
        batch = simulate_batch(compiled, shot_count)
        np.testing.assert_array_equal(batch.get_samples("measurements"), expected[:shot_count])
        bits = np.unpackbits(batch.records.view(np.uint8), axis=1, bitorder="little")
        assert not bits[:, shot_count:].any()
        pair_count = sum(compiled.summary["pairs_by_style"].values())
        assert batch.statistics.delivered_pair_count == shot_count * pair_count
        assert previous is None or batch.statistics.duration > previous.statistics.duration
        previous = batch


def test_digest_depends_on_seed_and_batch_but_not_on_decoder_or_shots():
    def get_digest(batch_index=0, **keys):
        compiled = compile_text(SURFACE_CODE, NOISY_NETWORK, keys)
        return simulate_batch(compiled, 100, batch_index).digest

    digest = get_digest()
    assert digest == get_digest(decoder="none", shots=100)
    assert len({digest, get_digest(seed=1), get_digest(batch_index=1)}) == 3
