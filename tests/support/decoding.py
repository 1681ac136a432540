"""Tallies of shots that Stim samples, so that decoding is tested without the engine."""

from typing import NamedTuple

import numpy as np
import pymatching
import stim

from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.decoders import check_installed
from qpunet.simulation.decoding.models import add_lookup_tables, build_decoder_model
from qpunet.simulation.decoding.readout import build_readout
from qpunet.simulation.decoding.tally import Tallier
from qpunet.spec.decoder_options import DecoderOptions
from qpunet.support.arrays import pack_arrays, unpack_arrays

QPU_COUNT = 3

HYPEREDGE_CIRCUIT = """
E(0.1) X0 X1 X2
E(0.1) X0 X1 X3
E(0.1) X0 X2 X3
E(0.1) X1 X2 X3
M 0 1 2 3
DETECTOR rec[-1]
DETECTOR rec[-2]
DETECTOR rec[-3]
DETECTOR rec[-4]
OBSERVABLE_INCLUDE(0) rec[-1]
"""


def generate_memory(generator="surface_code:rotated_memory_x", distance=3, rounds=3, noise=0.005):
    return str(
        stim.Circuit.generated(
            generator,
            distance=distance,
            rounds=rounds,
            after_clifford_depolarization=noise,
            before_round_data_depolarization=noise,
            before_measure_flip_probability=noise,
            after_reset_flip_probability=noise,
        )
    )


def generate_repetition_codes(probabilities):
    """Return one distance-3 repetition code, with its own observable, for each bit-flip rate."""
    lines = []
    for index, probability in enumerate(probabilities):
        qubits = f"{3 * index} {3 * index + 1} {3 * index + 2}"
        lines += [
            f"X_ERROR({probability}) {qubits}\nM {qubits}",
            "DETECTOR rec[-1] rec[-2]\nDETECTOR rec[-2] rec[-3]",
            f"OBSERVABLE_INCLUDE({index}) rec[-1]",
        ]
    return "\n".join(lines)


class Shots(NamedTuple):
    """Record r is in row `record_count - 1 - r` of `records`, and on QPU `r % QPU_COUNT`."""

    records: np.ndarray
    measurements: np.ndarray
    detectors: np.ndarray
    observables: np.ndarray


def sample_shots(text, shot_count, seed=0):
    circuit = stim.Circuit(text)
    measurements = circuit.compile_sampler(seed=seed).sample(shot_count)
    detectors, observables = circuit.compile_m2d_converter().convert(
        measurements=measurements, separate_observables=True
    )
    flips = np.pad((measurements ^ circuit.reference_sample()).T, ((0, 0), (0, -shot_count % 64)))
    records = np.packbits(flips[::-1], axis=1, bitorder="little").copy().view(np.uint64)
    return Shots(records, measurements, detectors, observables)


def count_correlated_errors(text, shots):
    """Return the errors of PyMatching's correlated matching on Stim's model."""
    model = stim.Circuit(text).detector_error_model(
        decompose_errors=True, approximate_disjoint_errors=True
    )
    matching = pymatching.Matching.from_detector_error_model(model, enable_correlations=True)
    predictions = matching.decode_batch(shots.detectors, enable_correlations=True)
    return (predictions != shots.observables).any(axis=1).sum()


def store_and_load(arrays):
    return unpack_arrays(bytearray(pack_arrays(arrays)))


def create_readout(text, postselected_detectors=()):
    circuit = parse_circuit(text)
    records = np.arange(circuit.record_count)
    readout = build_readout(
        circuit,
        records[::-1],
        records % QPU_COUNT,
        QPU_COUNT,
        postselected_detectors,
        stim.Circuit(text).reference_sample,
    )
    return store_and_load(readout)


def create_model(text, decoder_name, **options):
    circuit = parse_circuit(text)
    model = build_decoder_model(
        decoder_name,
        circuit,
        lambda: text,
        circuit,
        input_text=text,
        options=DecoderOptions(**options),
    )
    check_installed(model)
    return store_and_load(add_lookup_tables(model))


def create_tallier(text, decoder_name, postselected_detectors=(), **options):
    model = create_model(text, decoder_name, **options)
    return Tallier(create_readout(text, postselected_detectors), model)


def tally_shots(text, decoder_name, shots, postselected_detectors=(), **options):
    tallier = create_tallier(text, decoder_name, postselected_detectors, **options)
    return tallier.tally(shots.records, len(shots.measurements))
