"""Numbers the noise sites that link nodes sample, which completes the link program."""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.evaluation import Evaluation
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
    idle_groups, requests = pilot.timeline.idle_groups.copy(), pilot.timeline.requests.copy()
    probabilities = 2 * pilot.idle_means[:, 0] + pilot.idle_means[:, 1]
    idle_groups["is_packed"] = probabilities >= _MIN_PACKED_PROBABILITY

    # Sites of constant intervals sort behind the last idle group and are cut off.
    idle_indices = np.full(len(evaluation.waiting.groups), len(idle_groups), np.int32)
    idle_indices[pilot.group_rows] = np.arange(len(idle_groups))
    order, offsets = sort_by_key(idle_indices[sites["group"]], len(idle_groups) + 1)
    idle_groups["site_stop"], site_counts = offsets[1:-1], np.diff(offsets[:-1])
    idle_positions = noisy.site_positions[order[: offsets[-2]]]
    pair_positions = noisy.pair_positions[evaluation.request_pairs]
    is_packed = np.repeat(idle_groups["is_packed"] > 0, site_counts)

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
    requests["site"] = global_sites[pair_positions]

    timeline = pilot.timeline._replace(
        requests=requests, idle_groups=idle_groups, idle_sites=global_sites[idle_positions]
    )
    # Integers keep the program's digest independent of the order of summation.
    group_events = np.ceil(probabilities * site_counts * 1e6).astype(np.int64)
    link_sites = LinkSites(operation_sites, *site_offsets)
    arrays = timeline._asdict() | {
        "busy_times": pilot.busy_times,
        "packed_offsets": link_sites.packed_offsets,
        "sparse_offsets": link_sites.sparse_offsets,
        "expected_event_count": np.array(group_events[idle_groups["is_packed"] == 0].sum() / 1e6),
    }
    return arrays, link_sites
