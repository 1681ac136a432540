"""Turns a routing into a scheduled, timed and noisy distributed circuit."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.compiler.attempt_sites import AttemptSites, find_attempt_sites
from qpunet.simulation.compiler.erasure_sites import (
    ErasureSites,
    find_erasure_sites,
    insert_erasures,
)
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.pair_times import measure_routes
from qpunet.simulation.compiler.pilot import Pilot, run_pilot
from qpunet.simulation.compiler.policy_choice import schedule_circuit
from qpunet.simulation.compiler.protocols import DistributedCircuit, write_protocols
from qpunet.simulation.compiler.routes import Routes
from qpunet.simulation.compiler.routing_actions import Routing
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.compiler.schedule.clocks import Schedule
from qpunet.simulation.compiler.schedule.durations import PICOSECONDS
from qpunet.simulation.compiler.schedule.policy import Policy
from qpunet.simulation.compiler.schedule.tasks import TaskGraph
from qpunet.simulation.compiler.waiting_sites import (
    NoisyCircuit,
    PairNoise,
    WaitingSites,
    find_waiting_sites,
    insert_link_noise,
)
from qpunet.simulation.engine.decoherence import compute_error_probabilities
from qpunet.simulation.engine.fault_format import FIRST_DATA_CLASS
from qpunet.simulation.kernels.jit import kernel
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError
from qpunet.support.threads import ThreadPool, locked_property

_MIN_PROBABILITY = 1e-12
"""The probability of an error that can occur although no pilot shot waited for it. The error
model needs its edge, and the QPU program its site."""
_MAX_LOCAL_DURATION_S = 4e6
"""Picoseconds of one chain of operations must fit 63 bits."""
_DEFAULT_OPTIONS = ScheduleOptions()


@kernel
def _compute_constant_means(elapsed: Array, relaxation: Array, dephasing: Array) -> Array:
    means = np.empty((len(elapsed), 2))
    for index, time in enumerate(elapsed):
        means[index, 0], means[index, 1] = compute_error_probabilities(
            time, relaxation[index], dephasing[index]
        )
    return means


def _fill_zeros(means: Array, defaults: Array) -> Array:
    return np.where(means > 0, means, defaults)


@dataclass(frozen=True)
class Evaluation:
    """A routing with everything that follows from it.

    Attributes:
        circuit: the input, to which the routing's positions refer.
        protocols: the distributed circuit without link and waiting noise. The task graph and the
            waiting sites refer to its operations.
    """

    circuit: Circuit
    hardware: Hardware
    routing: Routing
    protocols: DistributedCircuit
    waiting: WaitingSites
    pilot: Pilot
    erasures: ErasureSites
    attempt_sites: AttemptSites | None = None

    @property
    def graph(self) -> TaskGraph:
        return self.pilot.problem.graph

    @property
    def policy(self) -> Policy:
        return self.pilot.problem.policy

    @property
    def schedule(self) -> Schedule:
        return self.pilot.problem.schedule

    @property
    def routes(self) -> Routes:
        """The routes in the order of the schedule's requests."""
        return self.pilot.problem.routes

    @property
    def distributed(self) -> DistributedCircuit:
        """The distributed circuit with link and waiting noise at its mean."""
        return self.noisy.distributed

    @property
    def request_pairs(self) -> Array:
        """The pair index of each request."""
        return self.pilot.problem.request_pairs

    @locked_property
    def noisy(self) -> NoisyCircuit:
        pairs, sites = self._build_pair_noise(), self.attempt_sites
        means = self.pilot.attempt_means.clip(_MIN_PROBABILITY)
        attempts = (sites.sites, means) if sites else None
        noisy = insert_link_noise(
            self.protocols, self.waiting, self.group_channels, pairs, attempts
        )
        return insert_erasures(noisy, self.erasures.sites)

    @locked_property
    def group_channels(self) -> Array:
        """The mean Pauli channel of each group of waiting sites."""
        groups = self.waiting.groups
        rates, is_constant = self.waiting.rates.take(groups["decay_class"], 0), groups["stop"] == 0
        means = _fill_zeros(self.pilot.idle_means, (rates > 0) * _MIN_PROBABILITY)
        elapsed = groups["offset"][is_constant] / PICOSECONDS
        means[is_constant] = _compute_constant_means(elapsed, *rates[is_constant].T.copy())
        return np.stack([np.zeros(len(means)), means[:, 0], means[:, 1], means[:, 0]], axis=1)

    def _build_pair_noise(self) -> PairNoise:
        """Return a fresh channel for each class of links, and a mean one for each repeated pair."""
        hardware, routes, link = self.hardware, self.routes, self.hardware.link
        is_noisy = (hardware.link_table["fidelity"] < 1).any() or hardware.qpu_table[
            "protocol_error"
        ].any()
        # Purification turns dephasing into errors of every kind.
        can_dephase = (
            is_noisy or link.memory_t2 < np.inf or any(self.pilot.timeline.hop_dephasing["hazard"])
        )
        can_flip = is_noisy or link.memory_t1 < np.inf or (can_dephase and routes.hop_rounds.any())
        floors = np.array([can_flip, can_dephase, can_flip]) * _MIN_PROBABILITY
        fresh, fresh_rows = np.unique(
            hardware.link_table["pair_errors"], return_inverse=True, axis=0
        )
        errors = np.vstack([fresh, _fill_zeros(self.pilot.pair_errors, floors)])
        rows = len(fresh) + np.cumsum(~routes.is_direct) - 1
        rows[routes.is_direct] = fresh_rows[
            routes.hop_classes[routes.is_direct[routes.hop_requests]]
        ]
        order = np.argsort(self.request_pairs)
        return PairNoise(np.pad(errors, [(0, 0), (1, 0)]), rows[order], routes.is_direct[order])

    @locked_property
    def expected_faults(self) -> dict[str, float]:
        """The mean number of faults in a shot, by source."""
        circuit, groups = self.protocols.circuit, self.waiting.groups
        operations = circuit.operations
        single, double = circuit.channels1[:, 1:].sum(axis=1), circuit.channels2.sum(axis=1)
        kinds, probabilities = operations["kind"].copy(), np.zeros(len(operations))
        for kind, field, table in (
            (model.NOISE1, "argument", single),
            (model.NOISE2, "argument", double),
            (model.CORRELATED, "argument", circuit.correlated_probabilities),
            (model.HERALD, "b", single),
            (model.MEASURE, "b", single),
            (model.PAD, "b", single),
        ):
            rows = np.flatnonzero(kinds == kind)
            probabilities[rows] = np.append(table, 0)[operations[field][rows]]  # -1 has no channel.
        is_protocol = (operations["flags"] & model.PROTOCOL) > 0
        site_counts = np.bincount(self.waiting.sites["group"], minlength=len(groups))
        is_comm = groups["decay_class"] < FIRST_DATA_CLASS
        waiting = np.bincount(is_comm, site_counts * sum(self.group_channels.T), 2)
        pairs = self._build_pair_noise()
        delivered = pairs.channels.sum(axis=1)[pairs.rows[self.request_pairs]]
        sources, destinations = self.graph.requests["qpus"][self.request_pairs].T
        fresh = np.minimum(self.hardware.pair_infidelity[sources, destinations], delivered)
        return {
            "circuit": float(probabilities[~is_protocol].sum()),
            "pair_infidelity": float(fresh.sum()),
            "pair_ageing": float((delivered - fresh).sum() + waiting[1]),
            "data_waiting": float(waiting[0]),
            "protocol": float(probabilities[is_protocol].sum()),
            **self.erasures.count_faults(),
        } | (
            {"attempt_dephasing": float(self.pilot.attempt_means.sum())}
            if self.attempt_sites
            else {}
        )


def _check_operation_times(circuit: Circuit, routing: Routing, hardware: Hardware) -> None:
    times = {name: time for name, time in hardware.qpu if name.endswith("_time")}
    name = max(times, key=times.__getitem__)
    delay_s = float(circuit.waits["duration_s"] @ (circuit.waits["stop"] - circuit.waits["start"]))
    if delay_s > _MAX_LOCAL_DURATION_S:
        raise RefusalError(
            f"the circuit's delays add up to {delay_s:g} s over all qubits, above the limit of "
            f"{_MAX_LOCAL_DURATION_S:g} s of simulated operation time"
        )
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
    cache_directory: Path | None = None,
    pool: ThreadPool | None = None,
) -> Evaluation:
    """Write the protocols, schedule them and run the pilot.

    Args:
        cache_directory, pool: as for `schedule_circuit`.

    Raises:
        RefusalError: a pair has no route, or can never meet the cutoff or the minimum fidelity.
    """
    _check_operation_times(circuit, routing, hardware)
    hardware = hardware.with_purification(routing.purification)
    protocols = write_protocols(circuit, routing, hardware)
    routes = measure_routes(protocols, hardware, prefetch=options.prefetch_depth != 0)
    problem = schedule_circuit(protocols, routes, hardware, options, cache_directory, pool)
    herald_clocks = np.empty(len(problem.request_pairs), np.int64)
    herald_clocks[problem.request_pairs] = np.where(
        problem.routes.is_direct, problem.herald_clocks, -1
    )
    waiting = find_waiting_sites(
        protocols, problem.graph, problem.schedule, herald_clocks, hardware
    )
    attempt_sites = find_attempt_sites(protocols, problem)
    pilot = run_pilot(problem, waiting.groups, attempt_sites, cache_directory)
    erasures = find_erasure_sites(protocols, pilot)
    return Evaluation(
        circuit, hardware, routing, protocols, waiting, pilot, erasures, attempt_sites
    )
