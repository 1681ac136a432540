"""Settles finalists by fixed-seed sampling, where walks predict no errors or the effort is high."""

import dataclasses
import math

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.model import NOISE1, OPERATION, PAULI_X, PROBE, Circuit, Parities
from qpunet.decoding.cost import estimate_decoder_cost
from qpunet.decoding.decoders import load_decoder
from qpunet.decoding.models import add_lookup_tables, build_decoder_model
from qpunet.error_model.detector_model import build_error_model
from qpunet.error_model.sensitivities import propagate_sensitivities
from qpunet.kernels.set_table import SetTable

MAX_OPERATION_COUNT = 20_000
"""In a larger planning circuit, building the decoders would take longer than sampling may."""
_DECODER_SECONDS = 0.4
"""For one finalist at `plan.effort = 1`, by the decoder's cost formula and not by a clock."""
_SAMPLER_SHOT_S = 2e-6
_CHUNK_COUNT = 16
_ENOUGH_ERRORS = 600
_SIGNIFICANCE = 2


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


def sample_errors(
    circuit: Circuit, effort: float, decoder_name: str = "bp-ensemble"
) -> tuple[int, int]:
    """Return the errors and the shots of a distributed planning circuit under its mean noise."""
    circuit = _probe_inputs(circuit)
    decoder = add_lookup_tables(build_decoder_model(decoder_name, circuit))
    model = build_error_model(circuit, should_decompose=False)
    if not (predict := load_decoder(decoder, model.observable_count)):
        return 0, 1
    target_count = model.detector_count + model.observable_count
    bits = model.faults.to_matrix(target_count)[:, decoder["node_detectors"]].toarray()
    bits = np.pad(bits, ((0, 0), (0, -bits.shape[1] % 64)))
    syndromes = np.packbits(bits, axis=1, bitorder="little").view(np.uint64)
    effects = np.hstack([syndromes, model.pack_observables()]).T
    bounds = np.cumsum(model.probabilities)
    shot_s = estimate_decoder_cost(decoder).shot_s + _SAMPLER_SHOT_S
    chunk_size = math.ceil(_DECODER_SECONDS * effort / shot_s / _CHUNK_COUNT)
    generator, error_count, shot_count = np.random.PCG64(0), 0, 0
    while error_count < _ENOUGH_ERRORS * max(effort, 1) and shot_count < chunk_size * _CHUNK_COUNT:
        draws = generator.random_raw((2, round(bounds[-1] * chunk_size)))
        faults = np.searchsorted(bounds, draws[0] / 2.0**64 * bounds[-1])
        totals: Array = np.zeros((len(effects), chunk_size), np.uint64)
        for total, effect in zip(totals, effects, strict=True):
            np.bitwise_xor.at(total, draws[1] % chunk_size, effect[faults])
        observed, flips = np.split(totals.T, [syndromes.shape[1]], axis=1)
        error_count += int((predict(observed.copy()) != flips).any(axis=1).sum())
        shot_count += chunk_size
    return error_count, shot_count


def find_best_sample(counts: list[tuple[int, int]]) -> int:
    """Return the index of the lowest rate if that is significantly below the first, or else 0."""
    errors, shots = np.transpose(counts)
    best = int(np.argmin(errors / shots))
    deviation = math.sqrt((errors / shots**2)[[0, best]].sum())
    return best * bool(
        errors[0] / shots[0] - errors[best] / shots[best] > _SIGNIFICANCE * deviation
    )
