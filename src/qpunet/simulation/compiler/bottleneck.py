"""Finds what limits a shot's duration: operations, a QPU's pairs, a link or a switch."""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.evaluation import Evaluation
from qpunet.simulation.compiler.hardware import compute_attempt_moments
from qpunet.support.arrays import Array

_SLOW_LINK_FACTOR = 2
"""A link is named if its pairs take this many times as long as those of the fastest link."""


class Bottleneck(NamedTuple):
    """A lower bound on the mean duration, and the resource that sets it."""

    duration_s: float
    description: str


def _bound_generation(evaluation: Evaluation, hop_times: Array) -> Bottleneck:
    """Return the busiest QPU's time with every communication qubit attempting."""
    hardware, routes = evaluation.hardware, evaluation.routes
    hop_qpus = routes.links[routes.hop_links]
    totals = np.bincount(hop_qpus.ravel(), np.repeat(hop_times, 2), hardware.qpu_count)
    times = totals / np.clip(hardware.comm_qubits, 1, hardware.link.max_parallel_attempts)
    qpu = int(times.argmax())
    is_own = (hop_qpus == qpu).any(axis=1)
    description = (
        f"QPU {qpu}: its communication qubits need {times[qpu]:.4g} s to herald "
        f"{is_own.sum():,} pairs"
    )
    link_times = np.bincount(routes.hop_links, hop_times * is_own)
    is_on_link = routes.hop_links == (link := link_times.argmax())
    pair_s, share = hop_times[is_on_link][0], link_times[link] / (totals[qpu] or 1)
    fastest_s = compute_attempt_moments(hardware.link_table)[0][
        np.unique(hardware.link_classes[hardware.link_classes >= 0])
    ].min()
    if share > 1 / 2 and pair_s >= _SLOW_LINK_FACTOR * fastest_s * 2 ** routes.hop_rounds.min():
        description = (
            f"Link {routes.links[link].tolist()}: its {is_on_link.sum():,} pairs take "
            f"{pair_s:.4g} s each, which is {share:.0%} of the {times[qpu]:.4g} s that the "
            f"communication qubits of QPU {qpu} need"
        )
    return Bottleneck(float(times[qpu]), description)


def _bound_switches(evaluation: Evaluation, hop_times: Array) -> list[Bottleneck]:
    """Return the time of each switch in use, if it reconfigures only once for each link."""
    hardware, routes = evaluation.hardware, evaluation.routes
    link_switches, bounds = hardware.link_switches[tuple(routes.links.T)], []
    for switch in np.unique(link_switches[link_switches >= 0]).tolist():
        analyzer_count, reconfiguration_s = hardware.switch_table[switch].item()
        is_inside = link_switches == switch
        times = hop_times[is_inside[routes.hop_links]]
        duration_s = (times.sum() + reconfiguration_s * is_inside.sum()) / analyzer_count
        description = (
            f"Switch {switch}: with analyzer_count = {analyzer_count}, it needs at least "
            f"{duration_s:.4g} s to herald {len(times):,} pairs on {is_inside.sum():,} links"
        )
        bounds.append(Bottleneck(float(duration_s), description))
    return bounds


def _bound_hop_times(evaluation: Evaluation) -> Array:
    """Return a lower bound on the mean seconds of each hop's attempts.

    A route's deadline limits all of its elementary pairs together, so each gets an equal part.
    """
    routes, table = evaluation.routes, evaluation.hardware.link_table
    pair_counts, deadlines = 2**routes.hop_rounds, np.full(len(routes.is_direct), np.inf)
    np.minimum.at(deadlines, routes.hop_requests, table["deadline"][routes.hop_classes])
    deadlines /= np.bincount(routes.hop_requests, pair_counts)
    keys = np.unique(deadlines, return_inverse=True)[1][routes.hop_requests] * len(table)
    keys += routes.hop_classes
    _, first_hops, rows = np.unique(keys, return_index=True, return_inverse=True)
    links = table[routes.hop_classes[first_hops]]
    links["deadline"] = deadlines[routes.hop_requests[first_hops]]
    return np.asarray(compute_attempt_moments(links)[0][rows] * pair_counts)


def find_bottleneck(evaluation: Evaluation) -> Bottleneck:
    """Return the highest of the resources' bounds."""
    routes, times = evaluation.routes, evaluation.pilot.busy_times * evaluation.pilot.tick_s
    description = f"QPU {times.argmax()}: its operations take {times.max():.4g} s"
    bounds = [Bottleneck(float(times.max()), description)]
    if len(routes.links):
        hop_times = _bound_hop_times(evaluation)
        bounds += [
            _bound_generation(evaluation, hop_times),
            *_bound_switches(evaluation, hop_times),
        ]
    return max(bounds, key=lambda bound: bound.duration_s)
