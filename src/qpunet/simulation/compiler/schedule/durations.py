"""The durations of operations, and which operations take part in timing."""

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.protocols import DistributedCircuit
from qpunet.simulation.kernels.jit import inline_kernel
from qpunet.support.arrays import Array, Row

PICOSECONDS = 10**12
"""The compiler's times are integer picoseconds; this is one second."""


def get_operation_times(hardware: Hardware) -> Array:
    """Return picoseconds for each value of an operation's `duration`."""
    qpu = hardware.qpu
    times = [0, qpu.one_qubit_gate_time, qpu.two_qubit_gate_time, qpu.measurement_time]
    return np.array([round(time * PICOSECONDS) for time in [*times, qpu.reset_time]], np.int64)


def get_protocol_time(hardware: Hardware) -> int:
    """Return the picoseconds of a two-qubit gate and a measurement."""
    times = get_operation_times(hardware)
    return int(times[model.TWO_QUBIT_GATE_TIME] + times[model.MEASUREMENT_TIME])


def compute_durations(distributed: DistributedCircuit, hardware: Hardware) -> Array:
    """Return the picoseconds that each operation takes."""
    durations = get_operation_times(hardware)[distributed.circuit.operations["duration"]]
    delays = distributed.waits[distributed.waits["duration_s"] > 0]
    durations[delays["position"] - 1] = np.rint(delays["duration_s"] * PICOSECONDS)
    return np.asarray(durations)


@inline_kernel
def is_timed(operation: Row) -> bool:
    """Return False for noise and for updates of the Pauli frame."""
    if operation.kind == model.GATE1:
        return not (operation.flags & model.PROTOCOL and operation.duration == model.INSTANT)
    return operation.kind in (model.GATE2, model.MEASURE, model.RESET, model.TRANSFER, model.PAIR)


@inline_kernel
def get_second_qubit(operation: Row) -> int:
    """Return the second qubit of a timed operation, or its only one."""
    is_binary = operation.kind in (model.GATE2, model.TRANSFER, model.PAIR)
    return int(operation.b if is_binary else operation.a)


@inline_kernel
def is_overwritten(operation: Row, operand: int) -> bool:
    """Return whether a timed operation discards the state of its operand 0 or 1."""
    return bool(
        operation.kind in (model.RESET, model.PAIR)
        or (operation.kind == model.TRANSFER and operand == 1)
        or operation.flags & model.FRESH_A << operand
    )
