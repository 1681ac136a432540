"""Describes a plan as a JSON document: its cost, its predictions and what limits it."""

import dataclasses

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.compiler import routing_actions
from qpunet.simulation.compiler.bottleneck import find_bottleneck
from qpunet.simulation.compiler.evaluation import Evaluation
from qpunet.simulation.compiler.loads import compute_mean_loads
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.compiler.schedule.durations import PICOSECONDS
from qpunet.simulation.compiler.schedule.policy import NO_TIMER
from qpunet.simulation.compiler.timeline_summary import summarize_timeline
from qpunet.simulation.error_model.detector_model import build_error_model
from qpunet.spec.batches import INFIDELITY_SCALE
from qpunet.spec.plan_summary import PlanSummary, PolicySummary, QpuSummary
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

MAX_LISTED_QUBIT_INDEX_COUNT = 1 << 18


def get_detector_qpus(circuit: Circuit, record_qpus: Array) -> Array:
    """Return the QPU of the last record of each detector that has one."""
    offsets = circuit.detectors.offsets
    starts = offsets[:-1][np.diff(offsets) > 0]
    qpus: Array = record_qpus[np.maximum.reduceat(circuit.detectors.records, starts)]
    return qpus


def _count_pairs_by_style(evaluation: Evaluation) -> dict[str, int]:
    """A pair is `packed` if its cat copy serves more than one gate."""
    actions = evaluation.routing.actions
    copy_count = int(np.count_nonzero(actions["kind"] == routing_actions.OPEN_COPY))
    raw_count = evaluation.protocols.raw_pair_count
    return {
        "gate": copy_count - evaluation.protocols.packed_pair_count - raw_count,
        "packed": evaluation.protocols.packed_pair_count,
        "state": int(np.count_nonzero(actions["kind"] == routing_actions.TELEPORT)),
    } | ({"raw": raw_count} if raw_count else {})


def _count_correction_bits(evaluation: Evaluation) -> int:
    """Count the records that each other QPU reads."""
    protocols = evaluation.protocols
    operations = protocols.circuit.operations
    is_raw = operations["flags"] & model.BELL_PAIR > 0
    feedback = operations.compress((operations["kind"] == model.FEEDBACK) & ~is_raw)
    records, readers = feedback["argument"].astype(np.int64), protocols.qubit_qpus[feedback["a"]]
    is_remote = protocols.record_qpus[records] != readers
    keys = np.sort((records * evaluation.hardware.qpu_count + readers)[is_remote])
    return int(np.count_nonzero(np.diff(keys, prepend=-1)))


def _summarize_pilot(evaluation: Evaluation, lower_bound_s: float) -> dict[str, float | None]:
    pilot = evaluation.pilot
    statistics, has_pairs = pilot.statistics, len(evaluation.routes.links) > 0
    is_delivered = statistics.delivered_pair_count > 0
    min_fidelity = 1 - statistics.max_infidelity / INFIDELITY_SCALE
    return {
        "shot_count": pilot.shot_count,
        "mean_duration_s": pilot.mean_duration_s,
        "duration_lower_bound_s": lower_bound_s,
        "attempts_per_shot": sum(statistics.link_attempt_count) / pilot.shot_count,
        "expired_pairs_per_shot": sum(statistics.link_expired_count) / pilot.shot_count,
        "mean_pair_fidelity": pilot.mean_pair_fidelity if is_delivered else None,
        "min_pair_fidelity": min_fidelity if is_delivered else None,
        "max_pair_age_s": statistics.max_pair_age * pilot.tick_s if is_delivered else None,
        "max_hold_time_s": statistics.max_hold_time * pilot.tick_s if has_pairs else None,
    }


def _summarize_policy(evaluation: Evaluation, options: ScheduleOptions) -> PolicySummary:
    policy, graph = evaluation.policy, evaluation.graph
    has_timer = policy.task_timers["pair"] != NO_TIMER
    request_timer_count = int(has_timer[graph.requests["task"]].sum())
    return {
        "order": options.order if isinstance(options.order, str) else "explicit",
        "ordered_qpu_count": int(policy.slot_counts.any(axis=0).sum()),
        "borrow_depth": policy.borrow_depth,
        "notice_s": policy.notice / PICOSECONDS,
        "prefetch_depth": "inf" if options.prefetch_depth is None else options.prefetch_depth,
        "prefetch_timer_count": int((policy.prefetch_timers["pair"] != NO_TIMER).sum()),
        "preparation_limit_s": policy.preparation_limit / PICOSECONDS,
        "operation_timer_count": int(has_timer.sum()) - request_timer_count,
        "request_timer_count": request_timer_count,
    }


def _list_partition(qubit_labels: Array, placement: Array) -> list[int | None] | None:
    """Return the QPU of each Stim qubit index, unless the indices are too sparse to list."""
    index_count = int(qubit_labels.max(initial=-1)) + 1
    if index_count > MAX_LISTED_QUBIT_INDEX_COUNT:
        return None
    qpus = dict(zip(qubit_labels.tolist(), placement.tolist(), strict=True))
    return [qpus.get(index) for index in range(index_count)]


def _hash_routing(circuit: Circuit, evaluation: Evaluation) -> str:
    """Cover the purification of the used links, whether the plan or the hardware sets it."""
    links = evaluation.routes.links
    rows = np.column_stack((links, evaluation.hardware.purification_rounds[tuple(links.T)]))
    routing = dataclasses.replace(evaluation.routing, purification=rows[rows[:, 2] > 0])
    return routing.compute_digest(circuit)


def _count_used_observables(circuit: Circuit, distributed: Circuit) -> int:
    """Return how many observables a fault flips. Without an error model, all with terms count."""
    count = int(np.count_nonzero(np.diff(circuit.observables.offsets)))
    if count <= 1:
        return count
    try:
        targets = build_error_model(distributed, should_decompose=False).faults.elements
    except RefusalError:
        return count
    return len(np.unique(targets[targets >= len(distributed.detectors)])) or count


def summarize_plan(
    circuit: Circuit, evaluation: Evaluation, options: ScheduleOptions
) -> PlanSummary:
    """Return the summary of a plan for the input `circuit`."""
    hardware, pilot, routes = evaluation.hardware, evaluation.pilot, evaluation.routes
    protocols, placement = evaluation.protocols, evaluation.routing.placement
    qpu_count, styles = hardware.qpu_count, _count_pairs_by_style(evaluation)
    link_pair_counts = np.bincount(routes.hop_links, minlength=len(routes.links))
    pair_counts = np.bincount(routes.links[routes.hop_links].ravel(), minlength=qpu_count)
    bottleneck = find_bottleneck(evaluation)
    detector_qpus = get_detector_qpus(circuit, protocols.record_qpus)
    qubit_counts = np.bincount(placement, minlength=qpu_count)
    gate_positions = np.flatnonzero(evaluation.circuit.operations["kind"] == model.GATE2)
    mean_loads = compute_mean_loads(evaluation.routing, gate_positions, qpu_count)
    detector_counts = np.bincount(detector_qpus, minlength=qpu_count)
    summary: PlanSummary = {
        "tick_s": pilot.tick_s,
        "sum_unit_s": pilot.sum_unit_s,
        "qubit_count": circuit.qubit_count,
        "detector_count": len(circuit.detectors),
        "herald_count": evaluation.erasures.herald_count,
        "observable_count": len(circuit.observables),
        "used_observable_count": _count_used_observables(circuit, evaluation.distributed.circuit),
        "measurement_count": circuit.measurement_count,
        "ebits_per_shot": pilot.ebits_per_shot,
        "remote_gate_count": protocols.remote_gate_count,
        "state_teleport_count": styles["state"],
        "correction_bits_per_shot": _count_correction_bits(evaluation),
        "used_qpu_count": len(np.unique(protocols.qubit_qpus)),
        "pairs_by_style": styles,
        "predicted": _summarize_pilot(evaluation, bottleneck.duration_s),
        "bottleneck": bottleneck.description,
        "policy": _summarize_policy(evaluation, options),
        "expected_faults": evaluation.expected_faults,
        "qpus": [
            QpuSummary(
                qubit_count=int(qubit_counts[qpu]),
                mean_qubit_count=float(mean_loads[qpu]),
                data_qubits=int(hardware.data_qubits[qpu]),
                comm_qubits=int(hardware.comm_qubits[qpu]),
                detector_count=int(detector_counts[qpu]),
                pairs_per_shot=int(pair_counts[qpu]),
            )
            for qpu in range(qpu_count)
        ],
        "links": [
            {"qpus": qpus, "pairs_per_shot": count}
            for qpus, count in zip(routes.links.tolist(), link_pair_counts.tolist(), strict=True)
        ],
        "partition": _list_partition(circuit.qubit_labels, placement),
        "routing_digest": _hash_routing(circuit, evaluation),
        "noiseless_digest": circuit.compute_noiseless_digest(),
    }
    if len(routes.links):
        summary["timeline"] = summarize_timeline(evaluation)
    return summary
