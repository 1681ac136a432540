"""Replaces erased and late pairs by the unheralded noise that causes as many logical errors."""

import dataclasses
import math
from decimal import Context, Decimal

import numpy as np

from qpunet.simulation.circuit.model import NOISE1, Circuit
from qpunet.simulation.compiler.erasure_sites import find_herald_positions
from qpunet.simulation.compiler.evaluation import Evaluation
from qpunet.simulation.compiler.hardware import Hardware, compute_attempt_limits
from qpunet.support.arrays import Array

_EDGE_PROBABILITY = 0.003
"""The typical probability of an edge without any pair."""


def convert_erasures(erasures: Array, probabilities: Array) -> Array:
    """Return the increase of errors' `probabilities` that gives the same Bhattacharyya bound."""
    return np.asarray(erasures * (np.sqrt(probabilities + _EDGE_PROBABILITY) + erasures / 4))


def estimate_erasures(hardware: Hardware) -> Array:
    """Return the matrix of rough probabilities that a pair is erased or late.

    Each hop of a longer route counts as a link without overrides.
    """
    table, power = hardware.link_table, Context(prec=12).power  # Unlike libm, it is portable.
    intact, limits = 1 - table["erasure_probability"], compute_attempt_limits(table)
    for row in np.flatnonzero(limits < np.inf):
        count, failure = math.floor(limits[row]), Decimal(1 - table["success_probability"][row])
        intact[row] *= 1 - float(power(failure, count)) if count else 0
    pair_counts = hardware.hop_count * 2.0**hardware.purification_rounds
    return np.asarray((1 - intact[hardware.link_classes.clip(0)]) * pair_counts).clip(0, 1)


def remove_heralds(evaluation: Evaluation) -> Circuit:
    """Return the distributed circuit with converted erasures of pairs, and without failures."""
    circuit, sites = evaluation.distributed.circuit, evaluation.erasures.sites
    if not len(sites):
        return circuit
    is_pair, added = sites["request"] >= 0, np.zeros(len(sites))
    qpus = evaluation.graph.requests["qpus"][evaluation.request_pairs[sites["request"][is_pair]]]
    flips = evaluation.hardware.pair_infidelity[tuple(qpus.T)] * 2 / 3
    added[is_pair] = convert_erasures(sites["probability"][is_pair], flips)
    added, rows = np.unique(added.clip(max=0.5), return_inverse=True)
    channels = np.stack([0 * added, added * (1 - added), added * (1 - added), added * added], 1)
    operations, positions = circuit.operations.copy(), find_herald_positions(circuit.operations)
    operations["kind"][positions], operations["b"][positions] = NOISE1, -1
    operations["argument"][positions] = len(circuit.channels1) + rows
    return dataclasses.replace(
        circuit,
        operations=operations,
        channels1=np.vstack([circuit.channels1, channels]),
        record_count=evaluation.protocols.circuit.record_count,
        detectors=evaluation.protocols.circuit.detectors,
    )
