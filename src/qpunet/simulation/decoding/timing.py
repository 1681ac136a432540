"""Times a decoder of hypergraphs, for the CPU time that `qpunet plan` shows.

Its time depends on how soon it converges, which the laws of `cost` miss by up to 10 times. Only
those laws may set a batch size or anything else that selects shots.
"""

import time

import numpy as np

from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.decoding.bundles import Predict
from qpunet.simulation.decoding.cost import estimate_decoder_cost
from qpunet.simulation.decoding.decoders import check_installed, load_decoder
from qpunet.simulation.decoding.graph import remove_likely_faults
from qpunet.simulation.decoding.models import get_decoder_name
from qpunet.simulation.decoding.packed_rows import convert_to_words
from qpunet.simulation.error_model.detector_model import build_error_model
from qpunet.support.arrays import Array, ArrayBundle
from qpunet.support.errors import RefusalError

_DURATION_S, _MAX_PREDICTED_SHOT_S = 0.5, 1.0
_MAX_SHOT_COUNT, _MAX_BIT_COUNT = 4096, 1 << 24


def measure_decoder_seconds(circuit: Circuit, model: ArrayBundle) -> float | None:
    """Return a shot's CPU time under the mean noise of the distributed `circuit`.

    Returns None for a matcher, whose law suffices, and for a decoder that is a plug-in, is not
    installed here or is too slow to try.
    """
    cost = estimate_decoder_cost(model)
    if cost.is_matcher or cost.is_upper_bound or not 0 < cost.shot_s <= _MAX_PREDICTED_SHOT_S:
        return None
    try:
        check_installed(model)
    except RefusalError:
        return None
    predict = load_decoder(model, len(circuit.observables))
    syndromes = _sample_syndromes(circuit, model["node_detectors"])
    assert predict is not None
    if get_decoder_name(model) == "bp-ensemble":  # Its densest shot loads every kernel.
        predict(syndromes[[np.bitwise_count(syndromes).sum(axis=1).argmax()]])
    return float(f"{time_shots(predict, syndromes):.2g}")


def time_shots(predict: Predict, syndromes: Array) -> float:
    """Return the mean CPU time of a shot. Slices double, so that a slow decoder stops early."""
    shot_count, start_s = 0, time.thread_time()
    while shot_count < len(syndromes) and time.thread_time() - start_s < _DURATION_S:
        shot_count += len(predict(syndromes[shot_count : 2 * shot_count + 1]))
    return (time.thread_time() - start_s) / shot_count


def _sample_syndromes(circuit: Circuit, node_detectors: Array) -> Array:
    model, _ = remove_likely_faults(build_error_model(circuit, should_decompose=False))
    target_count = model.detector_count + model.observable_count
    shot_count = min(_MAX_BIT_COUNT // target_count + 1, _MAX_SHOT_COUNT)
    random = np.random.default_rng(0)
    counts = random.binomial(shot_count, model.probabilities)
    faults = model.faults.select(np.repeat(np.arange(len(counts)), counts))
    shots = random.integers(shot_count, size=faults.set_count)[faults.list_rows()]
    bits = np.zeros((shot_count, target_count), np.bool_)
    np.logical_xor.at(bits, (shots, faults.elements), True)
    packed = np.packbits(bits.take(node_detectors, axis=1), axis=1, bitorder="little")
    return convert_to_words(packed, len(node_detectors))
