"""Finds where pairs can be erased and QPUs can fail, and inserts these heralded errors.

Each site becomes a `HERALD` operation at its mean probability. Its *herald* is a detector of its
record, and follows the input's detectors: first one for each pair that can be erased
or late, in the circuit's order, and then those of failures, qubit by qubit.
"""

import dataclasses
import math
from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import Parities
from qpunet.simulation.compiler.hardware import compute_any_probability, compute_late_probabilities
from qpunet.simulation.compiler.lowering.link_timeline import TimingProblem
from qpunet.simulation.compiler.pilot import Pilot
from qpunet.simulation.compiler.protocols import DistributedCircuit
from qpunet.simulation.compiler.waiting_sites import NoisyCircuit, list_waits
from qpunet.simulation.engine.clock_sampler import ClockSampler
from qpunet.simulation.engine.decoherence import measure_wait
from qpunet.simulation.engine.streams import compute_decay
from qpunet.simulation.engine.timeline_format import LANE_COUNT
from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.simulation.kernels.simd import load, sum_lanes
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

ERASURE_SITE = np.dtype(
    [(name, "i4") for name in ("operation", "qubit", "herald", "request", "start", "stop")]
    + [(name, "f8") for name in ("start_offset", "stop_offset", "probability")]
)
"""A site before an operation of the protocols' circuit. It is the pair of `request`, or for -1 a
wait between two times, each a clock plus ticks. `probability` is the mean over shots."""

_MIN_PROBABILITY = 1e-12
_POOLED_SHOT_COUNT = 512
"""The weight of similar requests in a late fraction. A large circuit's pilot has only 256 shots."""
_MAX_FAILURE_EVENT_COUNT = 1 << 14
"""A link node keeps the events of a tile, which is 1 GB at this many in each shot."""


class ErasureSites(NamedTuple):
    """The heralded errors of a plan.

    Attributes:
        sites: `ERASURE_SITE` rows in operation order.
        pair_probabilities: by request: that a pair which is not late is erased.
        failure_rates: failures a tick, by QPU. It is 0 for a QPU without a site.
        event_count: the mean number of failures in a shot, and of the waits that they hit.
    """

    sites: Array
    pair_probabilities: Array
    failure_rates: Array
    event_count: int = 0

    @property
    def herald_count(self) -> int:
        return len(self.sites)

    def count_faults(self) -> dict[str, float]:
        """Return the mean number of Pauli errors in a shot, for each source that the plan has."""
        is_wait = self.sites["request"] < 0
        return {
            source: 0.75 * math.fsum(self.sites["probability"][is_selected])
            for source, is_selected in (("pair_erasure", ~is_wait), ("qpu_failure", is_wait))
            if is_selected.any()
        }

    def list_herald_qpus(self, distributed: DistributedCircuit) -> Array:
        """Return the QPU that records each herald."""
        qpus: Array = distributed.qubit_qpus[self.sites["qubit"][np.argsort(self.sites["herald"])]]
        return qpus

    def check_exportable(self, distributed: DistributedCircuit) -> None:
        """Raise RefusalError if one failure can erase several qubits, which Stim cannot express."""
        qubits = np.unique(self.sites["qubit"][self.sites["request"] < 0])
        counts = np.bincount(distributed.qubit_qpus[qubits])
        for qpu in np.flatnonzero(counts > 1):
            raise RefusalError(
                f"cannot export with qpu.failure_rate: a failure of QPU {qpu} erases up to "
                f"{counts[qpu]} qubits together, and Stim has no such channel; set the rate to 0, "
                "or download the simulated shots with `qpunet samples`"
            )


def _compute_pair_probabilities(problem: TimingProblem) -> Array:
    """A pair is erased if any of the elementary pairs that it was made from is."""
    routes = problem.routes
    elementary = problem.hardware.link_table["erasure_probability"][routes.hop_classes]
    hops = compute_any_probability(elementary, 1 << routes.hop_rounds.astype(np.int64))
    intact = np.ones(len(routes.is_direct))
    np.multiply.at(intact, routes.hop_requests, 1 - hops)
    return np.where(routes.hop_counts > 1, 1 - intact, np.bincount(routes.hop_requests, hops))


def _list_pair_sites(distributed: DistributedCircuit, problem: TimingProblem, half: str) -> Array:
    """Return a site on qubit `half` of each `PAIR`, from its herald's clock or -1 to its use."""
    operations = distributed.circuit.operations
    indices = np.flatnonzero(operations["kind"] == model.PAIR)
    requests = np.argsort(problem.request_pairs)[operations["argument"][indices]]
    sites = np.zeros(len(indices), ERASURE_SITE)
    sites["operation"], sites["qubit"] = indices + 1, operations[half][indices]
    sites["request"], sites["start"] = requests, problem.herald_clocks[requests]
    sites["stop"] = problem.schedule.request_clocks[requests]
    return sites


def _list_failure_sites(distributed: DistributedCircuit, pilot: Pilot) -> Array:
    """Return the waits on the QPUs that can fail. A stored pair has one at each end."""
    problem, hardware = pilot.problem, pilot.problem.hardware
    can_fail = hardware.qpu_table["failure_rate"][distributed.qubit_qpus] > 0
    waits, *ends = list_waits(distributed, problem.graph, problem.schedule, hardware, can_fail)
    sites = np.zeros(len(waits), ERASURE_SITE)
    sites["operation"], sites["qubit"] = waits["operation"], waits["qubit"]
    for end, times in zip(("start", "stop"), ends, strict=True):
        sites[end], sites[f"{end}_offset"] = times["clock"], times["offset"] / pilot.tick
    halves = np.concatenate([_list_pair_sites(distributed, problem, half) for half in "ab"])
    sites = np.append(halves[(halves["start"] >= 0) & can_fail[halves["qubit"]]], sites)
    sites["request"] = -1
    return sites.take(np.argsort(sites["operation"], stable=True))


@leaf_kernel
def _add_failure_means(sites: Array, rates: Array, clocks: Array, failure_counts: Array) -> None:
    """Add each wait's probability of a failure, and its expected number of them, in every lane."""
    for index, site in enumerate(sites):
        interval = load(clocks, site.stop * LANE_COUNT) - load(clocks, site.start * LANE_COUNT)
        counts = measure_wait(interval, site.stop_offset - site.start_offset) * rates[index]
        site.probability += sum_lanes(compute_decay(counts))
        failure_counts[index] += sum_lanes(counts)


def _estimate_late_probabilities(pilot: Pilot, late_counts: Array) -> Array:
    """Use the closed form, or the pilot's fraction, shrunk towards that of similar requests."""
    problem = pilot.problem
    routes, table = problem.routes, problem.hardware.link_table
    keys = np.column_stack((routes.pair_times, problem.is_prefetched))
    _, kinds, counts = np.unique(keys, axis=0, return_inverse=True, return_counts=True)
    pooled = (np.bincount(kinds, late_counts) / counts / pilot.shot_count)[kinds]
    probabilities = np.where(
        routes.is_direct & ~problem.is_prefetched,
        compute_late_probabilities(table)[routes.hop_classes[np.cumsum(routes.hop_counts) - 1]],
        (late_counts + pooled * _POOLED_SHOT_COUNT) / (pilot.shot_count + _POOLED_SHOT_COUNT),
    )
    return np.where(problem.can_be_late, probabilities.clip(_MIN_PROBABILITY), 0)


def _repeat_pilot(pilot: Pilot, waits: Array, rates: Array) -> tuple[float, Array]:
    """Set the probabilities of `waits`, whose QPUs fail at `rates` a tick.

    Returns:
        The mean number of failures within them, and each request's count of late pairs.
    """
    sampler = ClockSampler(pilot.timeline, pilot.faults)
    hit_counts, late_counts = np.zeros(len(waits)), np.zeros(len(pilot.timeline.requests))
    for key in range(pilot.shot_count // LANE_COUNT):
        sampler.run(key)
        _add_failure_means(waits, rates, sampler.clocks, hit_counts)
        late_counts += np.bitwise_count(sampler.late_masks[: len(late_counts)])
    waits["probability"] = (waits["probability"] / pilot.shot_count).clip(_MIN_PROBABILITY, 1)
    return math.fsum(hit_counts) / pilot.shot_count, late_counts


def find_erasure_sites(distributed: DistributedCircuit, pilot: Pilot) -> ErasureSites:
    """Return the sites of a circuit from `write_protocols`, with the pilot's means.

    Raises:
        RefusalError: a shot has too many failures.
    """
    problem, hardware = pilot.problem, pilot.problem.hardware
    erased, rates = _compute_pair_probabilities(problem), hardware.qpu_table["failure_rate"]
    waits = _list_failure_sites(distributed, pilot) if rates.any() else np.zeros(0, ERASURE_SITE)
    qpus = distributed.qubit_qpus[waits["qubit"]]
    rates = rates * pilot.tick_s * (np.bincount(qpus, minlength=len(rates)) > 0)
    event_count, late = math.fsum(rates) / pilot.tick_s * pilot.mean_duration_s, 0 * erased
    if len(waits) or problem.can_be_late.any():
        hit_count, late_counts = _repeat_pilot(pilot, waits, rates[qpus])
        event_count += hit_count
        late = _estimate_late_probabilities(pilot, late_counts)
    elif not erased.any():
        return ErasureSites(waits, erased, rates)
    if not event_count <= _MAX_FAILURE_EVENT_COUNT:
        raise RefusalError(
            f"with qpu.failure_rate up to {hardware.qpu_table['failure_rate'].max():g}, a shot has "
            f"{event_count:.3g} failures of QPUs and of their qubits on average, above the limit "
            f"of {_MAX_FAILURE_EVENT_COUNT:,}; lower the rate or shorten the circuit"
        )
    pairs = _list_pair_sites(distributed, problem, "b")
    pairs["probability"] = (late + (1 - late) * erased)[pairs["request"]]
    pairs = pairs[pairs["probability"] > 0]
    pairs["herald"] = np.arange(len(pairs))
    waits["herald"][np.argsort(waits["qubit"], stable=True)] = len(pairs) + np.arange(len(waits))
    sites = np.append(pairs, waits)
    order = np.argsort(sites["operation"], stable=True)
    return ErasureSites(sites[order], erased, rates, math.ceil(event_count))


def insert_erasures(noisy: NoisyCircuit, sites: Array) -> NoisyCircuit:
    """Add a `HERALD` and a record for each of the `ERASURE_SITE` rows, and the heralds."""
    if not len(sites):
        return noisy
    distributed, circuit = noisy.distributed, noisy.distributed.circuit
    is_original = np.ones(len(circuit.operations) + 1, np.bool_)
    is_original[noisy.site_positions] = is_original[noisy.pair_positions] = False
    indices = np.flatnonzero(is_original)[sites["operation"]]
    probabilities, rows = np.unique(sites["probability"], return_inverse=True)
    heralds, detectors = np.zeros(len(sites), model.OPERATION), circuit.detectors
    heralds["kind"], heralds["flags"] = model.HERALD, model.PROTOCOL | model.LINK_SAMPLED
    heralds["a"], heralds["b"] = sites["qubit"], len(circuit.channels1) + rows
    heralds["argument"] = circuit.record_count + np.arange(len(sites))
    stops = detectors.offsets[-1] + np.arange(1, len(sites) + 1)
    records = heralds["argument"][np.argsort(sites["herald"], stable=True)]
    circuit = dataclasses.replace(
        circuit,
        operations=np.insert(circuit.operations, indices, heralds),
        channels1=np.vstack([circuit.channels1, np.outer(probabilities / 4, np.ones(4))]),
        record_count=circuit.record_count + len(sites),
        detectors=Parities(
            np.append(detectors.offsets, stops), np.append(detectors.records, records)
        ),
    )
    record_qpus = np.append(distributed.record_qpus, distributed.qubit_qpus[sites["qubit"]])
    return NoisyCircuit(
        dataclasses.replace(distributed, circuit=circuit, record_qpus=record_qpus),
        *(old + np.searchsorted(indices, old, "right") for old in noisy[1:]),
    )


def find_herald_positions(operations: Array) -> Array:
    """Return the indices of the operations that `insert_erasures` added."""
    is_added = (operations["kind"] == model.HERALD) & (operations["flags"] & model.PROTOCOL > 0)
    return np.flatnonzero(is_added)
