"""Builds the candidate plans that a configuration allows, and selects one."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.model import Circuit
from qpunet.circuit.products import sort_products
from qpunet.compiler.budget import check_budget
from qpunet.compiler.cache import StageCache
from qpunet.compiler.evaluation import Evaluation, ScheduleOptions, evaluate_routing
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.planning import partitions
from qpunet.compiler.planning.assignment import assign_copies, assign_visits
from qpunet.compiler.planning.interactions import SAME_GROUP, SAME_SEGMENT, extract_interactions
from qpunet.compiler.planning.network import build_network, compute_load_limits
from qpunet.compiler.planning.router import RoutingPolicy, route_assignment
from qpunet.compiler.routing_actions import OPEN_COPY, TELEPORT, Routing
from qpunet.errors import RefusalError
from qpunet.spec.configuration import Configuration


@dataclass(frozen=True)
class Plan:
    """The selected routing, and a JSON-able row for each candidate."""

    routing: Routing
    options: ScheduleOptions
    evaluation: Evaluation
    alternatives: list[dict[str, Any]]


def _partition(
    name: str, circuit: Circuit, configuration: Configuration, hardware: Hardware, cache: StageCache
) -> Array:
    options, count = configuration.plan, circuit.qubit_count
    limits = compute_load_limits(hardware.data_qubits, count, options.max_imbalance)
    is_spread = not math.isinf(options.max_imbalance)
    if isinstance(options.partition, tuple):
        return partitions.read_partition(
            options.partition, circuit.qubit_labels, hardware.data_qubits
        )
    if name == "contiguous":
        return partitions.partition_contiguously(limits, count, is_spread)
    if name == "random":
        return partitions.partition_randomly(limits, count, is_spread, configuration.seed)

    def build() -> dict[str, Array]:
        list_edges = partitions.build_gate_edges
        if name == "hypergraph":
            list_edges = partitions.build_segment_edges
        edges = list_edges(extract_interactions(circuit))
        return {"placement": partitions.partition_hypergraph(edges, limits, count, is_spread)}

    return cache.get_arrays(("partition", name, tuple(limits.tolist()), is_spread), build)[
        "placement"
    ]


def choose_plan(
    circuit: Circuit, configuration: Configuration, hardware: Hardware, cache: StageCache
) -> Plan:
    """Return the fixed strategy with the fewest pairs that meets the budget."""
    options = configuration.plan
    network = build_network(hardware)
    names = ["file"] if isinstance(options.partition, tuple) else [options.partition]
    styles = [
        (remote_gate, packing)
        for remote_gate, packing in (("gate", "none"), ("gate", "full"), ("state", "none"))
        if options.remote_gate in ("auto", remote_gate)
        and (remote_gate == "state" or options.packing in ("auto", packing))
    ]
    candidates, reasons = [], []
    for name in ["graph", "hypergraph"] if names == ["auto"] else names:
        placement = _partition(name, circuit, configuration, hardware, cache)
        interactions = extract_interactions(sort_products(circuit, placement))
        for remote_gate, packing in styles:
            policy = RoutingPolicy(
                remote_gate == "gate", SAME_SEGMENT if packing == "full" else SAME_GROUP
            )
            assignment = (
                assign_copies(interactions, placement, policy.sharing)
                if policy.may_copy
                else assign_visits(interactions, placement)
            )
            try:
                routing = route_assignment(interactions, assignment, network, policy)
            except RefusalError as error:
                reasons.append(str(error))
                continue
            pair_count = int(np.isin(routing.actions["kind"], (OPEN_COPY, TELEPORT)).sum())
            row = {"partition": name, "remote_gate": remote_gate, "packing": packing}
            candidates.append((pair_count, routing, row | {"pair_count": pair_count}))
    is_accuracy = options.objective == "accuracy"
    candidates.sort(key=lambda item: (is_accuracy and item[2]["packing"] == "full", item[0]))
    for _, routing, _ in candidates:
        evaluation = evaluate_routing(sort_products(circuit, routing.placement), routing, hardware)
        violation = check_budget(evaluation, configuration.budget)
        if violation is None:
            return Plan(routing, ScheduleOptions(), evaluation, [row for _, _, row in candidates])
        reasons.insert(0, violation)
    raise RefusalError(reasons[0])
