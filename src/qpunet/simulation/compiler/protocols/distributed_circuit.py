"""The circuit on physical qubits, and the function that builds it from a routing."""

import dataclasses

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.compiler.hardware import (
    Hardware,
    create_route_search,
)
from qpunet.simulation.compiler.protocols.slots import get_qpu
from qpunet.simulation.compiler.protocols.writer import (
    TIE_WEIGHT,
    Router,
    create_writer,
    mark_fresh_qubits,
    write_operations,
)
from qpunet.simulation.compiler.routing_actions import Routing
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError


class MissingRouteError(RefusalError):
    """The pair of the routing's action `action_index` has no route."""

    def __init__(self, message: str, action_index: int = -1) -> None:
        super().__init__(message)
        self.action_index = action_index


@dataclasses.dataclass(frozen=True)
class DistributedCircuit:
    """A circuit on physical qubits in which only `PAIR` and noise span QPUs.

    Attributes:
        qubit_qpus: int32, the QPU of each physical qubit.
        is_comm_qubit: bool, by physical qubit.
        record_qpus: int32, the QPU that produces each record.
        route_offsets: int64, shape (pair_count + 1,). Pair p, the `argument` of its `PAIR`, follows
            `route_qpus[route_offsets[p]:route_offsets[p + 1]]` from source to destination.
        remote_gate_count: two-qubit gates that run on a cat copy.
        packed_pair_count: cat copies that serve more than one gate.
        raw_pair_count: the raw pairs between QPUs.
        waits: `QUBIT_WAIT` rows in order. A qubit's cat copies take part in its waits.
    """

    circuit: Circuit
    qubit_qpus: Array
    is_comm_qubit: Array
    record_qpus: Array
    route_offsets: Array
    route_qpus: Array
    remote_gate_count: int
    packed_pair_count: int
    waits: Array
    raw_pair_count: int = 0


def _describe_missing_route(hardware: Hardware, source: int, target: int) -> str:
    prefix = f"the plan needs a pair between QPUs {source} and {target}, but no route has"
    if len(np.unique(hardware.purification_rounds[hardware.link_classes >= 0])) > 1:
        return (
            f"{prefix} enough free network.comm_qubits: a QPU needs one for each of its hops, and "
            "one more for each of their purification rounds"
        )
    demand = hardware.hop_end_slots.max()
    return (
        f"{prefix} {demand} free "
        f"network.comm_qubits at each end and {2 * demand} at each QPU between them "
        f"(link.purification_rounds = {demand - 1})"
    )


def _find_record_qpus(circuit: Circuit, qubit_qpus: Array) -> Array:
    """Return each record's QPU. A `PAD` record has no qubit and belongs to the first used QPU."""
    operations = circuit.operations
    record_qpus = np.full(
        circuit.record_count, qubit_qpus.min() if len(qubit_qpus) else 0, np.int32
    )
    writes = operations.compress(
        np.isin(operations["kind"], (model.MEASURE, model.HERALD, model.PROBE))
    )
    record_qpus[writes["argument"]] = qubit_qpus[writes["a"]]
    return record_qpus


def write_protocols(circuit: Circuit, routing: Routing, hardware: Hardware) -> DistributedCircuit:
    """Return `circuit` on physical qubits, with protocol noise but no link or waiting noise.

    Raises:
        RefusalError: a pair has no route with enough free communication qubits.
        ValueError: `routing` breaks a rule of `routing_actions`.
    """
    actions, qpu_count = routing.actions, hardware.qpu_count
    placement = routing.placement.astype(np.int32)
    graph = hardware.graph
    router = Router(
        graph,
        graph._replace(costs=hardware.fresh_costs + TIE_WEIGHT * graph.costs),
        hardware.fresh_costs,
        hardware.aged_costs,
        hardware.half_swap_costs,
        1 - hardware.min_pair_fidelity,
        hardware.hop_count,
        create_route_search(graph),
        np.empty(qpu_count),
        hardware.purification_rounds,
        np.empty(qpu_count, np.int32),
    )
    waits = circuit.waits
    sizes = (
        len(circuit.operations) * 5 // 4 + 7 * len(actions) + 1,
        4 * len(actions) + 1,
        len(waits) + 2 * int((waits["stop"] - waits["start"]).sum()) + 1,
    )
    while True:
        writer = create_writer(circuit, hardware, len(actions), sizes)
        failed_index = write_operations(
            writer, router, (circuit.operations, waits), (placement, actions)
        )
        if failed_index >= 0:
            action = actions[failed_index]
            source = get_qpu(writer.slots, int(writer.primary_qubits[action["qubit"]]))
            message = _describe_missing_route(hardware, source, action["qpu"])
            raise MissingRouteError(message, failed_index)
        state = writer.state[0]
        counts = (state["operation_count"], state["route_length"], state["wait_count"])
        if np.less_equal(counts, sizes).all():
            break
        sizes = counts

    groups = writer.slots.qubits["group"][: writer.slots.created_count[0]]
    errors = np.unique(hardware.qpu_table["protocol_error"])
    physical = dataclasses.replace(
        circuit,
        operations=writer.operations[: state["operation_count"]],
        qubit_labels=np.arange(len(groups), dtype=np.int32),
        channels1=np.vstack([circuit.channels1, np.outer(errors, [0, 1, 0, 0]), np.zeros(4)]),
        channels2=np.vstack([circuit.channels2, np.outer(errors / 15, [0] + [1] * 15)]),
        record_count=int(state["record_count"]),
    )
    if state["raw_pair_count"]:
        mark_fresh_qubits(physical.operations, np.zeros(len(groups), np.bool_))
    return DistributedCircuit(
        physical,
        groups >> 1,
        (groups & 1).astype(bool),
        _find_record_qpus(physical, groups >> 1),
        writer.route_offsets[: state["pair_count"] + 1],
        writer.route_qpus[: state["route_length"]],
        int(state["remote_gate_count"]),
        int(state["packed_pair_count"]),
        writer.waits[: state["wait_count"]],
        int(state["raw_pair_count"]),
    )
