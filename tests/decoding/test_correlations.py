import numpy as np
import pytest
import stim

from benchmarks.decoding.hypergraph_decoders import load_product_decoder
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.decoding.models import add_lookup_tables
from qpunet.simulation.decoding.tally import Tallier
from qpunet.support.errors import RefusalError
from tests.support.decoding import (
    Shots,
    count_correlated_errors,
    create_model,
    generate_memory,
    sample_shots,
    tally_shots,
)
from tests.support.simulation import IDEAL_NETWORK, compile_text, simulate_batch


def test_cut_with_y_noise_decodes_like_stims_model_of_the_input():
    memory = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=5, rounds=3, before_round_data_depolarization=0.5
    )
    text = str(memory).replace("DEPOLARIZE1(0.5)", "PAULI_CHANNEL_1(0, 0.04, 0)")
    sections = {"network": {"qpu_count": 2}, "decoder": "pymatching-correlated"}
    batch = simulate_batch(compile_text(text, IDEAL_NETWORK, sections), 20_000)
    shots = Shots(None, None, batch.get_samples("detectors"), batch.get_samples("observables"))
    tallier = Tallier(batch.readout, add_lookup_tables(batch.compiled.decoder_model))
    errors = tallier.tally(batch.records, 20_000).errors
    assert errors == pytest.approx(count_correlated_errors(text, shots), rel=0.1)


def test_accepts_a_circuit_that_only_stim_decomposes():
    """Stim covers the last fault by the three others, and is left with its observable."""
    text = "X_ERROR(0.01) 0 1 2\nE(0.2) X0 X1 X2 X3\nM 3 0 1 2\nOBSERVABLE_INCLUDE(0) rec[-4]\n"
    text += "DETECTOR rec[-1]\nDETECTOR rec[-2]\nDETECTOR rec[-3]"
    shots = sample_shots(text, 1000)
    with pytest.raises(RefusalError, match="does not split"):
        tally_shots(text, "matching", shots)
    assert tally_shots(text, "pymatching-correlated", shots).errors < shots.observables.sum() / 5


@pytest.mark.parametrize(
    "text",
    [
        generate_memory(noise=0.0002),
        generate_memory("surface_code:rotated_memory_z", rounds=10, noise=0.002),
        generate_memory(distance=4, noise=0.0002),
        generate_circuit_text("surface_code:lattice_surgery_x", 3, 3, 0.002),
        generate_circuit_text("surface_code:lattice_surgery_x", 5, 3, 0.002),
    ],
    ids=["X memory", "Z memory", "distance 4", "surgery", "short merge"],
)
def test_correlated_matching_corrects_every_single_fault(text):
    faults = stim.Circuit(text).detector_error_model().flattened()
    detectors, observables, _ = faults.compile_sampler().sample(
        faults.num_errors, recorded_errors_to_replay=np.eye(faults.num_errors, dtype=bool)
    )
    decode = load_product_decoder(
        create_model(text, "pymatching-correlated"), faults.num_observables
    )
    assert np.count_nonzero(decode(detectors) != observables) == 0
