"""Samples a finalist's logical errors from its error model, with a fixed seed."""

import dataclasses
import math

import numpy as np

from qpunet.simulation.circuit.model import NOISE1, OPERATION, PAULI_X, PROBE, Circuit, Parities
from qpunet.simulation.decoding.cost import estimate_decoder_cost
from qpunet.simulation.decoding.decoders import load_decoder
from qpunet.simulation.decoding.models import add_lookup_tables, build_decoder_model
from qpunet.simulation.engine.streams import draw_bits
from qpunet.simulation.error_model.detector_model import build_error_model
from qpunet.simulation.error_model.sensitivities import propagate_sensitivities
from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array

_SAMPLER_SHOT_S = 5e-7
_MIN_CHUNK_SIZE, _MAX_CHUNK_SIZE = 256, 8192
_MAX_ERRORS_PER_SECOND = 4_000
_MAX_SERIES_POWER = 31


def _probe_inputs(circuit: Circuit) -> Circuit:
    """Make the targets of a planning circuit deterministic, by adding their X on the inputs."""
    probes = np.zeros(circuit.qubit_count, OPERATION)
    probes["kind"], probes["code"], probes["a"] = NOISE1, PAULI_X, np.arange(len(probes))
    probes["argument"] = circuit.record_count + probes["a"]
    operations = np.append(probes, circuit.operations)
    record_count = circuit.record_count + len(probes)
    circuit = dataclasses.replace(circuit, operations=operations, record_count=record_count)
    sensitivities = propagate_sensitivities(circuit)
    targets = sensitivities.sets.select(sensitivities.operation_sets[: len(probes), 1])
    operations["kind"][: len(probes)] = PROBE

    def add_probes(parities: Parities, first_target: int) -> Parities:
        own = SetTable(parities.offsets, parities.records)
        rows = np.append(own.list_rows(), targets.elements - first_target)
        order = np.argsort(rows, kind="stable")
        offsets = np.searchsorted(rows[order], np.arange(len(parities) + 1))
        records = np.append(own.elements, probes["argument"][targets.list_rows()])
        return Parities(offsets - offsets[0], records[order[offsets[0] : offsets[-1]]])

    observables = add_probes(circuit.observables, len(circuit.detectors))
    return dataclasses.replace(
        circuit, detectors=add_probes(circuit.detectors, 0), observables=observables
    )


@leaf_kernel
def _add_faults(effects: Array, means: Array, key: int, totals: Array) -> None:
    """XOR each row of `effects` into random rows of `totals`, `means` times a row on average."""
    shot_count, draw_count = np.uint64(len(totals)), np.uint64(0)
    for fault, mean in enumerate(means):
        draw_count += np.uint64(1)
        count = int(mean * len(totals) + draw_bits(np.uint64(key), draw_count) / 2.0**64)
        for word, effect in enumerate(effects[fault]):
            for index in range(count if effect else 0):
                bits = draw_bits(np.uint64(key), draw_count + np.uint64(index + 1))
                totals[(bits >> np.uint64(32)) * shot_count >> np.uint64(32), word] ^= effect
        draw_count += np.uint64(count)


def _compute_poisson_means(probabilities: Array) -> Array:
    """Return the means at which a Poisson count is odd with `probabilities`, without libm."""
    odds = np.minimum(probabilities, 0.5) / np.maximum(1 - probabilities, 0.5)
    means = np.zeros(len(odds))
    for power in range(_MAX_SERIES_POWER, 0, -2):
        means = 1 / power + means * odds * odds
    return np.asarray(means * odds)


class ErrorSampler:
    """Samples and decodes a distributed planning circuit under its mean noise.

    Raises:
        RefusalError: the decoder cannot represent the circuit's errors.
    """

    def __init__(self, circuit: Circuit, decoder_name: str) -> None:
        circuit = _probe_inputs(circuit)
        decoder = add_lookup_tables(build_decoder_model(decoder_name, circuit))
        model = build_error_model(circuit, should_decompose=decoder_name == "matching")
        self._predict = load_decoder(decoder, model.observable_count)
        self._shot_s = estimate_decoder_cost(decoder).shot_s + _SAMPLER_SHOT_S
        target_count = model.detector_count + model.observable_count
        bits = model.faults.to_matrix(target_count)[:, decoder["node_detectors"]].toarray()
        bits = np.pad(bits, ((0, 0), (0, -bits.shape[1] % 64)))
        syndromes = np.packbits(bits, axis=1, bitorder="little").view(np.uint64)
        self._effects = np.hstack([syndromes, model.pack_observables()])
        self._means = _compute_poisson_means(model.probabilities)
        self._word_count = syndromes.shape[1]
        self.error_count = self.shot_count = 0

    def sample_failures(self, shot_count: int) -> Array:
        """Return the mispredicted observables of the next `shot_count` shots, as uint64 masks."""
        totals = np.zeros((shot_count, self._effects.shape[1]), np.uint64)
        _add_faults(self._effects, self._means, self.shot_count, totals)
        syndromes, flips = np.split(totals, [self._word_count], axis=1)
        failures = flips ^ self._predict(syndromes.copy()) if self._predict else flips
        self.error_count += int(failures.any(axis=1).sum())
        self.shot_count += shot_count
        return np.asarray(failures)

    def add_shots(self, seconds: float) -> None:
        """Sample for `seconds` by the decoder's cost formula, or until the rate is precise."""
        stop_count = self.shot_count + math.ceil(seconds / self._shot_s)
        max_error_count = self.error_count + _MAX_ERRORS_PER_SECOND * seconds
        while self.shot_count < stop_count and self.error_count < max_error_count:
            chunk_size = min(max(self.shot_count, _MIN_CHUNK_SIZE), _MAX_CHUNK_SIZE)
            self.sample_failures(min(chunk_size, stop_count - self.shot_count))
