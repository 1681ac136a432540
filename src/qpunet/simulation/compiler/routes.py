"""The routes of a plan's pairs as arrays, with what each needs at every QPU on it."""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit.products import enumerate_members
from qpunet.simulation.compiler.hardware import (
    Hardware,
    compute_attempt_moments,
    find_erasing_links,
)
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

MIN_SUCCESS_PROBABILITY = 2e-8
"""Below this, an attempt count can exceed 31 bits."""


class Routes(NamedTuple):
    """Routes in reservation order, with one entry for each QPU on each route.

    Attributes:
        offsets: request r has the entries `offsets[r]:offsets[r + 1]`, from source to destination.
        qpus: by entry.
        requests: by entry.
        slot_counts: by entry, the communication qubits that the request needs there.
        attempt_counts: by entry, the pairs that it attempts there at once.
        is_exclusive: by entry, whether it stops all other attempts there.
        links: shape (link_count, 2): the links in use, ascending, with the lower QPU first.
        hop_links: each hop's row in `links`.
        hop_requests: each hop's request.
        hop_classes: each hop's row in the hardware's `link_table`.
        hop_entries: the entry at which each hop starts.
        hop_rounds: each hop's purification rounds.
        hop_attempt_counts: the pairs that each hop attempts at once.
        hop_switches: each hop's switch, or -1.
        hop_leaders: for hops that take turns on one analyzer, the position in the route of the
            first in turn. Otherwise -1.
        is_direct: by request, whether it has one hop and no purification.
        pair_times: the mean seconds that each request takes to deliver its pair. Unless it is
            direct, `order_routes` only guesses this, and `measure_routes` samples it.
        pair_deviations: the standard deviation of that time.
        series: by request, a label. Of the requests with one label, only one is unfinished at once.
    """

    offsets: Array
    qpus: Array
    requests: Array
    slot_counts: Array
    attempt_counts: Array
    is_exclusive: Array
    links: Array
    hop_links: Array
    hop_requests: Array
    hop_classes: Array
    hop_entries: Array
    hop_rounds: Array
    hop_attempt_counts: Array
    hop_switches: Array
    hop_leaders: Array
    is_direct: Array
    pair_times: Array
    pair_deviations: Array
    series: Array

    @property
    def hop_counts(self) -> Array:
        return np.diff(self.offsets) - 1

    @property
    def hop_positions(self) -> Array:
        """Each hop's index in its route."""
        return np.asarray(self.hop_entries - self.offsets[self.hop_requests])

    @property
    def hop_analyzer_counts(self) -> Array:
        """The analyzers that each hop takes from its switch."""
        takes_own = (self.hop_leaders < 0) | (self.hop_leaders == self.hop_positions)
        return np.asarray(self.hop_attempt_counts * (takes_own & (self.hop_switches >= 0)))

    def find_exclusive_qpus(self, qpu_count: int) -> Array:
        """Return by QPU whether a request stops all other attempts there."""
        return np.bincount(self.qpus, self.is_exclusive, qpu_count) > 0

    def list_resources(self, analyzer_counts: Array, qpu_count: int) -> tuple[Array, Array]:
        """Return as offsets and entries what serves each request in the policy's order.

        That is its QPUs, and `qpu_count` plus each of its switches that has `analyzer_counts`.
        """
        hops = np.flatnonzero(np.append(analyzer_counts, 0)[self.hop_switches])
        ends, counts = self.offsets[self.hop_requests[hops] + 1], np.zeros_like(self.offsets)
        np.add.at(counts, self.hop_requests[hops] + 1, 1)
        resources = np.insert(self.qpus, ends, qpu_count + self.hop_switches[hops])
        return self.offsets + np.cumsum(counts), resources


def _share_analyzers(
    requests: Array, positions: Array, switches: Array, attempt_counts: Array, hardware: Hardware
) -> Array:
    """Return `hop_leaders`, and set `attempt_counts` to 1 where a route's switch is too small.

    The arrays are by hop.
    """
    leaders, hops = np.full(len(switches), -1), np.flatnonzero(switches >= 0)
    hops = hops[np.argsort(positions[hops] % 2, kind="stable")]
    keys = requests[hops].astype(np.int64) * len(hardware.switch_table) + switches[hops]
    _, first_rows, groups = np.unique(keys, return_index=True, return_inverse=True)
    sizes = hardware.switch_table["analyzer_count"][switches[hops]]
    attempt_counts[hops[np.bincount(groups, attempt_counts[hops])[groups] > sizes]] = 1
    leaders[hops] = np.where(
        np.bincount(groups)[groups] > sizes, positions[hops[first_rows[groups]]], -1
    )
    return leaders


def order_routes(
    offsets: Array, qpus: Array, series: Array, pairs: Array, hardware: Hardware
) -> Routes:
    """Return the routes of `pairs`, where pair p passes `qpus[offsets[p]:offsets[p + 1]]`."""
    lengths = np.diff(offsets)[pairs]
    requests, positions = enumerate_members(lengths)
    qpus = qpus[offsets[pairs][requests] + positions]
    hop_entries = np.flatnonzero(positions) - 1
    ends = qpus[hop_entries], qpus[hop_entries + 1]
    first, second = np.minimum(*ends), np.maximum(*ends)
    codes, hop_links = np.unique(first * hardware.qpu_count + second, return_inverse=True)
    hop_requests, classes = requests[hop_entries], hardware.link_classes[first, second]
    rounds = hardware.purification_rounds[first, second].astype(np.int64)
    limit = hardware.link.max_parallel_attempts or 4
    has_capacity = limit >= np.where(lengths[hop_requests] > 2, 4, 2)
    hop_attempt_counts = np.where(has_capacity & (rounds > 0), 2, 1)
    switches = hardware.link_switches[first, second]
    leaders = _share_analyzers(
        hop_requests, positions[hop_entries], switches, hop_attempt_counts, hardware
    )
    entry_counts = np.zeros((2, len(qpus)), np.int64)
    for entries in (hop_entries, hop_entries + 1):
        entry_counts[0, entries] += rounds + 1
        entry_counts[1, entries] += hop_attempt_counts
    offsets = np.append(0, np.cumsum(lengths))
    pair_times, pair_deviations = np.zeros(len(lengths)), np.zeros(len(lengths))
    means, deviations = compute_attempt_moments(hardware.link_table)
    np.maximum.at(pair_times, hop_requests, means[classes] * (1 << rounds))
    np.maximum.at(pair_deviations, hop_requests, deviations[classes] * (1 << rounds))
    is_direct = (lengths == 2) & (entry_counts[0, offsets[:-1]] == 1)
    is_exclusive = hardware.is_exclusive[qpus] & ~is_direct[requests]
    return Routes(
        offsets,
        qpus,
        requests,
        entry_counts[0],
        np.minimum(entry_counts[1], limit),
        is_exclusive,
        np.stack(np.divmod(codes, hardware.qpu_count), axis=1),
        hop_links,
        hop_requests,
        classes,
        hop_entries,
        rounds,
        hop_attempt_counts,
        switches,
        leaders,
        is_direct,
        pair_times,
        pair_deviations,
        series[pairs],
    )


def list_link_durations(routes: Routes, hardware: Hardware) -> Array:
    """Return the seconds of the attempts, deadlines and reconfigurations that `routes` use."""
    links = hardware.link_table[np.unique(routes.hop_classes)]
    switches = hardware.switch_table[np.unique(routes.hop_switches[routes.hop_switches >= 0])]
    return np.concatenate(
        [links["attempt_time"], links["deadline"], switches["reconfiguration_time"]]
    )


def check_links(routes: Routes, hardware: Hardware) -> None:
    """Raise RefusalError if a link in use can never deliver an acceptable pair."""
    for qpus in routes.links.tolist():
        link = hardware.link_table[hardware.link_classes[qpus[0], qpus[1]]]
        if link["success_probability"] < MIN_SUCCESS_PROBABILITY:
            raise RefusalError(
                f"link {qpus} has success_probability = {link['success_probability']:g}, below the "
                f"limit of {MIN_SUCCESS_PROBABILITY:g}"
            )
        if hardware.min_pair_fidelity and find_erasing_links(link):
            name = "erasure_probability" if link["erasure_probability"] else "deadline"
            raise RefusalError(
                f"budget.min_pair_fidelity = {hardware.min_pair_fidelity:g} cannot be met with "
                f"link.{name} = {link[name]:g} on link {qpus}, because an erased or late pair is "
                "consumed at fidelity 0.25; remove one of the two keys"
            )
        rounds = int(hardware.purification_rounds[qpus[0], qpus[1]])
        # The last round's first pair waits for the second, even if two attempts run at once.
        wait_s = (1 << rounds) // 4 * link["attempt_time"]
        if wait_s > hardware.link.cutoff and link["deadline"] == np.inf:
            raise RefusalError(
                f"pairs over the link {qpus} with link.purification_rounds = {rounds} are "
                f"practically never delivered within link.cutoff = {hardware.link.cutoff:g} s: one "
                f"waits at least {wait_s:.3g} s for the last round; raise the cutoff or lower the "
                "rounds"
            )
        if not rounds and link["fidelity"] < hardware.min_pair_fidelity:
            raise RefusalError(
                f"budget.min_pair_fidelity = {hardware.min_pair_fidelity:g}, but a fresh pair on "
                f"link {qpus} has fidelity {link['fidelity']:g}; lower the budget to that "
                "(further if pairs are swapped), or raise link.fidelity or link.purification_rounds"
            )
