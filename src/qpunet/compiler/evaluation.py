"""Turns a routing into a scheduled, timed and noisy distributed circuit."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit import model
from qpunet.circuit.model import Circuit
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.link_lowering import TimingProblem
from qpunet.compiler.link_resources import Routes, check_links, order_routes
from qpunet.compiler.pilot import Pilot, run_pilot
from qpunet.compiler.protocols import DistributedCircuit, write_protocols
from qpunet.compiler.routing_actions import Routing
from qpunet.compiler.schedule import Schedule, ScheduleOptions, schedule_tasks
from qpunet.compiler.schedule_tasks import PICOSECONDS, TaskGraph, build_task_graph
from qpunet.compiler.waiting_sites import (
    NoisyCircuit,
    WaitingSites,
    find_waiting_sites,
    get_decay_rates,
    insert_link_noise,
)
from qpunet.engine.decoherence import compute_error_probabilities
from qpunet.errors import RefusalError
from qpunet.jit import kernel

_MIN_PROBABILITY = 1e-12
"""The floor for an error that can occur although no pilot shot waited for it. The error model
needs its edge, and the QPU program its site."""
_MAX_LOCAL_DURATION_S = 4e6
"""Picoseconds of one chain of operations must fit 63 bits."""
_DEFAULT_OPTIONS = ScheduleOptions()


@kernel
def _compute_constant_means(elapsed: Array, relaxation: Array, dephasing: Array) -> Array:
    means = np.empty((len(elapsed), 2))
    for index, time in enumerate(elapsed):
        means[index, 0], means[index, 1] = compute_error_probabilities(
            time, relaxation[index], dephasing[index], 0.0
        )
    return means


@dataclass(frozen=True)
class Evaluation:
    """A routing with everything that follows from it.

    Attributes:
        protocols: the distributed circuit without link and waiting noise. The task graph and the
            waiting sites refer to its operations.
    """

    hardware: Hardware
    routing: Routing
    protocols: DistributedCircuit
    graph: TaskGraph
    schedule: Schedule
    routes: Routes
    waiting: WaitingSites
    pilot: Pilot

    @property
    def distributed(self) -> DistributedCircuit:
        """The distributed circuit with link and waiting noise at its mean."""
        return self.noisy.distributed

    @property
    def request_pairs(self) -> Array:
        """The pair index of each request."""
        pairs: Array = self.graph.tasks["pair"][self.schedule.request_tasks]
        return pairs

    @cached_property
    def noisy(self) -> NoisyCircuit:
        pair_channels = np.empty_like(self.pilot.request_channels)
        pair_channels[self.request_pairs] = self._floor_pair_channels()
        return insert_link_noise(self.protocols, self.waiting, self.group_channels, pair_channels)

    @cached_property
    def group_channels(self) -> Array:
        """The mean Pauli channel of each group of waiting sites."""
        groups = self.waiting.groups
        relaxation, dephasing = (
            rates[groups["is_comm"]] for rates in get_decay_rates(self.hardware)
        )
        elapsed = np.where(groups["start"] == groups["stop"], groups["offset"] / PICOSECONDS, 0)
        means = _compute_constant_means(elapsed, relaxation, dephasing)
        rows = self.pilot.group_rows
        floors = np.stack([relaxation[rows] > 0, dephasing[rows] > 0], axis=1) * _MIN_PROBABILITY
        means[rows] = np.maximum(self.pilot.idle_means, floors)
        return np.stack([np.zeros(len(means)), means[:, 0], means[:, 1], means[:, 0]], axis=1)

    def _floor_pair_channels(self) -> Array:
        link, channels = self.hardware.link, self.pilot.request_channels
        can_flip = link.memory_t1 < np.inf or (self.hardware.link_table["fidelity"] < 1).any()
        can_dephase = can_flip or link.memory_t2 < np.inf
        floors = np.array([0, can_flip, can_dephase, can_flip]) * _MIN_PROBABILITY
        return np.asarray(np.maximum(channels, floors))

    @cached_property
    def expected_faults(self) -> dict[str, float]:
        """The mean number of faults in a shot, by source."""
        circuit, groups = self.protocols.circuit, self.waiting.groups
        operations = circuit.operations
        single, double = circuit.channels1[:, 1:].sum(axis=1), circuit.channels2.sum(axis=1)
        kinds, probabilities = operations["kind"], np.zeros(len(operations))
        for kind, field, table in (
            (model.NOISE1, "argument", single),
            (model.NOISE2, "argument", double),
            (model.CORRELATED, "argument", circuit.correlated_probabilities),
            (model.HERALD, "b", single),
            (model.MEASURE, "b", single),
            (model.PAD, "b", single),
        ):
            rows = np.flatnonzero((kinds == kind) & (operations[field] >= 0))
            probabilities[rows] = table[operations[field][rows]]
        is_protocol = (operations["flags"] & model.PROTOCOL) > 0
        site_counts = np.bincount(self.waiting.sites["group"], minlength=len(groups))
        waiting = np.bincount(groups["is_comm"], site_counts * self.group_channels.sum(axis=1), 2)
        delivered = self.pilot.request_channels.sum(axis=1)
        sources, destinations = self.graph.tasks["qpus"][self.schedule.request_tasks].T
        fresh = np.minimum(self.hardware.pair_infidelity[sources, destinations], delivered)
        return {
            "circuit": float(probabilities[~is_protocol].sum()),
            "pair_infidelity": float(fresh.sum()),
            "pair_ageing": float((delivered - fresh).sum() + waiting[1]),
            "data_waiting": float(waiting[0]),
            "protocol": float(probabilities[is_protocol].sum()),
        }


def _check_operation_times(circuit: Circuit, routing: Routing, hardware: Hardware) -> None:
    times = {name: time for name, time in hardware.qpu if name.endswith("_time")}
    name = max(times, key=times.__getitem__)
    operation_count = len(circuit.operations) + 3 * len(routing.actions)
    if times[name] * max(operation_count, 1) > _MAX_LOCAL_DURATION_S:
        raise RefusalError(
            f"qpu.{name} = {times[name]:g} s over {operation_count:,} operations can exceed the "
            f"limit of {_MAX_LOCAL_DURATION_S:g} s of simulated operation time"
        )


def evaluate_routing(
    circuit: Circuit,
    routing: Routing,
    hardware: Hardware,
    options: ScheduleOptions = _DEFAULT_OPTIONS,
) -> Evaluation:
    """Write the protocols, schedule them and run the pilot.

    Raises:
        RefusalError: a pair has no route, or can never meet the cutoff or the minimum fidelity.
    """
    _check_operation_times(circuit, routing, hardware)
    hardware = hardware.with_purification(routing.purification)
    protocols = write_protocols(circuit, routing, hardware)
    graph = build_task_graph(protocols, hardware)
    schedule = schedule_tasks(graph, protocols, hardware.qpu_count)
    routes = order_routes(protocols, graph.tasks["pair"][schedule.request_tasks], hardware)
    check_links(routes, hardware)
    waiting = find_waiting_sites(protocols, graph, schedule, hardware)
    problem = TimingProblem(
        hardware, graph.tasks, schedule, routes, waiting.groups, options.prefetch
    )
    return Evaluation(
        hardware, routing, protocols, graph, schedule, routes, waiting, run_pilot(problem)
    )


def change_options(evaluation: Evaluation, options: ScheduleOptions) -> Evaluation:
    """Return what `evaluate_routing` gives for other `options`, at the cost of only the pilot."""
    problem = replace(evaluation.pilot.problem, prefetch=options.prefetch)
    return replace(evaluation, pilot=run_pilot(problem))
