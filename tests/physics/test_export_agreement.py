"""With `success_probability = 1` every wait is constant, so the export is the exact model."""

import numpy as np
import pymatching
import pytest
import stim

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.decoding.decoders import load_decoder
from qpunet.simulation.decoding.models import add_lookup_tables
from qpunet.simulation.decoding.packed_rows import convert_to_words
from qpunet.simulation.decoding.tally import Tallier
from qpunet.support.arrays import unpack_arrays
from tests.support.distributions import append_pair_parities, assert_same_mean, assert_same_rates
from tests.support.random_circuits import generate_mirror_circuit
from tests.support.simulation import compile_text, simulate_batch

SHOT_COUNT = 500_000
PAIR_SHOT_COUNT = 50_000
STYLES = {
    "gate": {"remote_gate": "gate", "packing": "none"},
    "packed": {"remote_gate": "gate", "packing": "full"},
    "state": {"remote_gate": "state"},
    "auto": {},
}


def simulate_both(text, *layers):
    """Return the engine's batch, the export, and Stim's detectors and observables for it."""
    compiled = compile_text(text, {"link": {"success_probability": 1}}, *layers)
    exported = stim.Circuit(compiled.export(should_order_faults=False))
    sampler = exported.compile_detector_sampler(seed=0)
    detectors, observables = sampler.sample(SHOT_COUNT, separate_observables=True)
    batch = simulate_batch(compiled, SHOT_COUNT)
    samples = np.hstack([batch.get_samples("detectors"), batch.get_samples("observables")])
    expected = np.hstack([detectors, observables])
    assert_same_rates(samples, expected)
    # A small bias in every channel is invisible in one detector, but not in their sum.
    assert_same_mean(samples.sum(axis=1), expected.sum(axis=1))
    assert_same_rates(
        *(append_pair_parities(bits[:PAIR_SHOT_COUNT], 1000) for bits in (samples, expected))
    )
    return batch, exported, detectors, observables


@pytest.mark.parametrize("basis", "xz")
@pytest.mark.parametrize("style", STYLES)
def test_surface_code_events_and_logical_error_rate(style, basis):
    sections = {
        "network": {"qpu_count": 3, "data_qubits": 7, "comm_qubits": 2},
        "link": {"fidelity": 0.98, "memory_t1": 0.5, "memory_t2": 0.2},
        "qpu": {"t1": 2, "t2": 1},
        "plan": STYLES[style],
        "decoder": "matching",
    }
    text = generate_circuit_text(f"surface_code:rotated_memory_{basis}", 3, 3, 0.002)
    batch, exported, detectors, observables = simulate_both(text, sections)

    error_model = exported.detector_error_model(
        decompose_errors=True, approximate_disjoint_errors=True
    )
    matching = pymatching.Matching(error_model)
    expected_errors = matching.decode_batch(detectors) != observables
    predictions = matching.decode_batch(batch.get_samples("detectors"))
    assert_same_rates(predictions != batch.get_samples("observables"), expected_errors)

    # Our model splits the hyperedges of a shared cat copy differently, which may decode better.
    decoder_model = add_lookup_tables(
        unpack_arrays(bytearray(batch.compiled.build_decoder_model()))
    )
    tally = Tallier(batch.readout, decoder_model).tally(batch.records, SHOT_COUNT)
    predict = load_decoder(decoder_model, observable_count=1)
    nodes = np.packbits(detectors[:, decoder_model["node_detectors"]], axis=1, bitorder="little")
    flips = predict(convert_to_words(nodes, len(decoder_model["node_detectors"])))
    assert_same_rates(np.arange(SHOT_COUNT)[:, None] < tally.errors, flips != observables)
    assert tally.errors < expected_errors.sum() + 5 * np.sqrt(2 * expected_errors.sum())
    if not batch.compiled.summary["pairs_by_style"]["packed"]:
        assert_same_rates(np.arange(SHOT_COUNT)[:, None] < tally.errors, expected_errors)


@pytest.mark.parametrize("topology", ["all_to_all", "line"])
@pytest.mark.parametrize("style", STYLES)
@pytest.mark.parametrize(
    "source",
    [
        {"link": {"fidelity": 0.99}},
        {"link": {"memory_t1": 0.3, "memory_t2": 0.2}},
        {"qpu": {"t1": 1, "t2": 0.5}},
        {"qpu": {"protocol_error": 0.004}},
    ],
    ids=["fidelity", "memory", "data", "protocol"],
)
def test_each_noise_source_on_a_random_circuit(source, style, topology):
    sections = {
        "network": {"qpu_count": 3, "data_qubits": 3, "topology": topology},
        "link": {"fidelity": 1, "memory_t2": "inf"},
        "qpu": {"t2": "inf", "protocol_error": 0},
        "plan": STYLES[style],
    }
    text = generate_mirror_circuit(f"{source} {style}", 8, 10, max_probability=0.002)
    _, _, detectors, _ = simulate_both(text, sections, source)
    assert 0.003 < detectors.mean() < 0.4
