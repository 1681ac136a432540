"""Gives each herald of `compiler.erasure_sites` an output record."""

import dataclasses

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.compiler.erasure_sites import ErasureSites, find_herald_positions
from qpunet.simulation.compiler.protocols import DistributedCircuit

_USES_RECORD = np.isin(np.arange(256), (model.MEASURE, model.FEEDBACK))


def move_herald_records(
    distributed: DistributedCircuit, erasures: ErasureSites
) -> DistributedCircuit:
    """Return the circuit for `lower_frames`, in which the heralds follow the other outputs."""
    if not len(erasures.sites):
        return distributed
    circuit, heralds, count = distributed.circuit, erasures.sites["herald"], erasures.herald_count
    operations, first = circuit.operations.copy(), circuit.output_record_count
    positions, arguments = find_herald_positions(operations), operations["argument"]
    arguments[_USES_RECORD[operations["kind"]] & (arguments >= first)] += count
    arguments[positions] = first + heralds
    qpus = distributed.record_qpus[: -len(heralds)]
    circuit = dataclasses.replace(
        circuit,
        operations=operations,
        output_record_count=first + count,
        record_count=len(qpus) + count,
    )
    record_qpus = np.insert(qpus, first, erasures.list_herald_qpus(distributed))
    return dataclasses.replace(distributed, circuit=circuit, record_qpus=record_qpus)
