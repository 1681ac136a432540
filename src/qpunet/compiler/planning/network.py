"""The planner's integer view of the hardware."""

import math
from fractions import Fraction
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.hardware import Hardware
from qpunet.errors import RefusalError

PAIR_COST = 64
"""The cost of a pair on the best link."""
UNREACHABLE_COST = 1 << 20


class Network(NamedTuple):
    """Slot limits and pair costs. Every array is int32.

    Attributes:
        data_slots: per QPU.
        spare_slots: shape (qpu_count, qpu_count): the communication slots of the first QPU that a
            pair between the two leaves free. Negative if no pair can be delivered.
        hold_limits: per QPU: how many communication slots can stay occupied without blocking any
            route.
        pair_costs: shape (qpu_count, qpu_count), symmetric, with a zero diagonal.
    """

    data_slots: Array
    spare_slots: Array
    hold_limits: Array
    pair_costs: Array


def build_network(hardware: Hardware) -> Network:
    """Return the limits of `hardware`, with costs in proportion to each route's hop count."""
    is_reachable = np.isfinite(hardware.pair_time)
    demand = hardware.slots_per_hop_end
    spare_slots = hardware.comm_qubits[:, None] - demand
    is_relay = (hardware.comm_qubits >= 2 * demand) & (hardware.hop_count.max() > 1)
    pair_costs = np.where(is_reachable, hardware.hop_count * PAIR_COST, UNREACHABLE_COST)
    np.fill_diagonal(pair_costs, 0)
    return Network(
        data_slots=hardware.data_qubits.astype(np.int32),
        spare_slots=np.where(is_reachable, spare_slots, -1).astype(np.int32),
        hold_limits=(hardware.comm_qubits - demand * (1 + is_relay)).clip(0).astype(np.int32),
        pair_costs=pair_costs.astype(np.int32),
    )


def compute_load_limits(data_slots: Array, qubit_count: int, max_imbalance: float) -> Array:
    """Return the most qubits that each QPU may start with.

    A QPU's share is in proportion to its data slots, rounded up. It may exceed that share by the
    fraction `max_imbalance`.

    Raises:
        RefusalError: the circuit has more qubits than the network has data slots.
    """
    slot_count = int(data_slots.sum(dtype=np.int64))
    if qubit_count > slot_count:
        raise RefusalError(
            f"the circuit has {qubit_count} qubits, but the {len(data_slots)} QPUs have "
            f"{slot_count} data qubits in total; raise network.qpu_count or network.data_qubits"
        )
    if math.isinf(max_imbalance) or qubit_count == 0:
        return data_slots.clip(max=qubit_count).astype(np.int32)
    factor = 1 + Fraction(str(max_imbalance))
    shares = -(-data_slots.astype(np.int64) * qubit_count // slot_count)
    limits = [min(int(int(share) * factor), qubit_count) for share in shares]
    return np.minimum(data_slots, limits).astype(np.int32)
