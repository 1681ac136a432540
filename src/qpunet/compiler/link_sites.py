"""Numbers the noise sites that link nodes sample, which completes the link program."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.evaluation import Evaluation
from qpunet.compiler.idle_envelopes import build_envelopes
from qpunet.compiler.link_lowering import lower_timeline
from qpunet.engine.sorting import sort_by_key

_MIN_PACKED_PROBABILITY = 0.02
"""From this mean error probability on, a draw per shot costs less than a draw per error."""


class LinkSites(NamedTuple):
    """Where link-sampled noise goes.

    Attributes:
        operation_sites: int32, by operation: its packed site on its QPU, -2 minus its sparse site,
            or -1.
        packed_offsets: QPU q has the packed sites `packed_offsets[q]:packed_offsets[q + 1]`.
        sparse_offsets: the same for sparse sites.
    """

    operation_sites: Array
    packed_offsets: Array
    sparse_offsets: Array


def lower_link_program(evaluation: Evaluation) -> tuple[dict[str, Array], LinkSites]:
    """Return the arrays of `link.bin`, and the sites for the QPU programs."""
    pilot, sites, noisy = evaluation.pilot, evaluation.waiting.sites, evaluation.noisy
    operations, qpu_count = noisy.distributed.circuit.operations, evaluation.hardware.qpu_count
    probabilities = 2 * pilot.idle_means[:, 0] + pilot.idle_means[:, 1]
    is_group_packed = probabilities >= _MIN_PACKED_PROBABILITY
    envelopes, group_envelopes = build_envelopes(evaluation, is_group_packed)
    idle_indices = np.full(len(evaluation.waiting.groups), -1)
    idle_indices[pilot.group_rows] = np.arange(len(probabilities))
    site_rows = np.flatnonzero(idle_indices[sites["group"]] >= 0)
    site_groups = idle_indices[sites["group"][site_rows]]
    timeline, envelope_rows = lower_timeline(
        replace(pilot.problem, groups=envelopes),
        pilot.tick,
        evaluation.waiting.groups[pilot.group_rows],
        group_envelopes,
    )

    site_envelopes = np.argsort(envelope_rows).astype(np.int32)[group_envelopes[site_groups]]
    order, offsets = sort_by_key(site_envelopes, len(envelopes))
    idle_sites, idle_positions = (
        timeline.idle_sites[site_groups[order]],
        noisy.site_positions[site_rows[order]],
    )
    is_packed = is_group_packed[site_groups[order]]
    timeline.idle_groups["site_stop"], timeline.idle_groups["is_packed"] = (
        offsets[1:],
        is_packed[offsets[:-1]],
    )
    pair_positions = noisy.pair_positions[evaluation.request_pairs]

    global_sites, operation_sites = np.full((2, len(operations)), -1, np.int32)
    site_offsets: list[Array] = []
    for positions in (
        np.append(pair_positions, idle_positions[is_packed]),
        idle_positions[~is_packed],
    ):
        positions = np.sort(positions)
        qpus = noisy.distributed.qubit_qpus[operations["a"][positions]]
        order, offsets = sort_by_key(qpus, qpu_count)
        global_sites[positions[order]] = np.arange(len(order))
        local_sites = global_sites[positions] - offsets[qpus]
        operation_sites[positions] = -2 - local_sites if site_offsets else local_sites
        site_offsets.append(offsets)
    timeline.requests["site"] = global_sites[pair_positions]
    idle_sites["site"] = global_sites[idle_positions]

    # Integers keep the program's digest independent of the order of summation.
    group_events = np.where(is_group_packed, 0, np.rint(probabilities * 1e9)).astype(np.int64)
    link_sites = LinkSites(operation_sites, *site_offsets)
    arrays = timeline._asdict() | {
        "idle_sites": idle_sites,
        "busy_times": pilot.busy_times,
        "packed_offsets": link_sites.packed_offsets,
        "sparse_offsets": link_sites.sparse_offsets,
        "expected_event_count": np.array(group_events[site_groups].sum() / 1e9),
    }
    return arrays, link_sites
