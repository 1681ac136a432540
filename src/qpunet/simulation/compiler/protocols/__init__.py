"""Writes a routing out as explicit protocols on physical qubits, in the input circuit's order.

This is the only definition of gate teleportation and state teleportation. The export, the error
model and the node programs all come from its output.
"""

from qpunet.simulation.compiler.protocols.distributed_circuit import (
    DistributedCircuit,
    MissingRouteError,
    write_protocols,
)

__all__ = ["DistributedCircuit", "MissingRouteError", "write_protocols"]
