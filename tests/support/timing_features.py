"""What the comparison of the engine with the event simulator must cover."""

import math

from qpunet.simulation.circuit import model
from qpunet.simulation.compiler import routing_actions as actions
from tests.support.event_simulator.operations import BARRIER, TICK, sum_durations

EXPECTED_FEATURES = {
    # Events of a shot, which the simulator counts.
    *("prefetch", "prefetch limited by depth", "borrow", "failed borrow", "yield", "preemption"),
    *("interrupted attempt", "swap", "segment expiry", "delayed hop", "queued hop"),
    *("purification", "failed round", "expiry before purification", "expiry of a parallel pair"),
    *(f"{kind} expiry by cutoff" for kind in ("direct", "routed")),
    *(f"{kind} expiry by min_pair_fidelity" for kind in ("direct", "routed")),
    # Properties of a plan with at least one pair.
    *("reset", "delay", "barrier", "tick_barrier qpu", "tick_barrier global", "cut native gate"),
    *("shared copy", "stored copy", "promoted copy", "move", "move at a reset", "exchange"),
    *("kept qubit", "preparation", "long preparation", "operation timer", "request timer"),
    *("planner's routing", "order other than the circuit's", "attempt limit", "infinite cutoff"),
    *("instant operations", "instant attempts", "success probability 1", "random order"),
    "random timers",
    *(f"{count} communication qubits" for count in range(1, 9)),
    *(f"prefetch at depth {depth}" for depth in (1, 2, 4)),
    *(f"borrow at depth {depth}" for depth in (1, 2, 4, 16)),
}
EXPECTED_SWITCH_FEATURES = {
    *("reconfiguration", "configured analyzer", "wait for an analyzer", "turn on an analyzer"),
    *("wait for the link's own analyzer", "recall", "request interrupted by a recall"),
    *("late direct pair", "late routed pair", "expiry of a late pair"),
    *("attempt cut short by the deadline", "borrow", "yield", "preemption", "prefetch"),
    *("swap", "segment expiry", "purification", "routed expiry by cutoff", "instant attempts"),
    *("planner's routing", "random order", "random timers", "second recall of an analyzer"),
}
EXPECTED_DEPHASING_FEATURES = {
    *("wait for an exclusive request", "direct wait for an exclusive request"),
    *("exclusive repeater", "purification", "failed round", "borrow", "prefetch", "preemption"),
}


def list_plan_features(evaluation, simulation, exchange_count):
    """Return the names of a plan's properties, or none if the plan has no pair."""
    network, policy, requests = simulation.network, simulation.policy, simulation.requests
    operations, protocols = simulation.graph.operations, evaluation.protocols
    rows, action_kinds = protocols.circuit.operations, evaluation.routing.actions["kind"]
    kinds = {operation.kind for operation in operations}
    first_flags = rows["flags"][[operation.rows[0] for operation in operations if operation.rows]]
    preparation_times = [sum_durations(p) for o in operations for p in o.preparations]
    used_links = {hop.qpus for request in requests for hop in request.hops}
    links = evaluation.hardware.link_table[
        [evaluation.hardware.link_classes[q] for q in used_links]
    ]
    conditions = {
        "at least one pair": True,
        "reset": model.RESET in rows["kind"],
        "delay": protocols.waits["duration_s"].any(),
        "barrier": BARRIER in kinds,
        f"tick_barrier {network.tick_barrier}": TICK in kinds,
        "cut native gate": (first_flags & model.CONTINUES).any(),
        "shared copy": protocols.packed_pair_count,
        "stored copy": any(map(simulation.graph.find_copy_store, policy.order)),
        "promoted copy": actions.PROMOTE_COPY in action_kinds,
        "move": actions.TELEPORT in action_kinds,
        "move at a reset": actions.PLACE in action_kinds,
        "exchange": exchange_count,
        "kept qubit": any(h.last_rank > h.rank for r in requests for h in r.holdings),
        "preparation": any(preparation_times),
        "long preparation": any(o.timer and o.kind == model.RESET for o in operations),
        "operation timer": any(o.timer and o.pair is None for o in operations),
        "request timer": any(request.timer for request in requests),
        "order other than the circuit's": policy.order != sorted(policy.order),
        "attempt limit": any(policy.attempt_counts),
        "infinite cutoff": network.cutoff == math.inf,
        "instant operations": not any(network.operation_times),
        "instant attempts": (links["attempt_time"] == 0).any(),
        "success probability 1": (links["success_probability"] == 1).any(),
        **{f"{count} communication qubits": True for count in network.comm_qubits},
    }
    return {name for name, holds in conditions.items() if holds and requests}
