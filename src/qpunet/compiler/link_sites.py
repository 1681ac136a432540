"""Completes the pilot's link program: adds the noise sites, and reuses registers."""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.evaluation import Evaluation
from qpunet.compiler.link_lowering import to_ticks
from qpunet.compiler.link_registers import reuse_registers
from qpunet.engine.sorting import sort_by_key
from qpunet.engine.timeline_format import IDLE_SITE, LANE_COUNT, PAIR_CLASS, Timeline
from qpunet.jit import kernel

_MIN_PACKED_PROBABILITY = 0.04
"""From this mean error probability on, a draw per shot costs less than a draw per error."""
_MAX_REPEAT_COUNT = 8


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


@kernel
def _describe_envelopes(timeline: Timeline, sites: Array, site_offsets: Array) -> None:
    """Fill in the `repeat_count` of `sites`, and each step's `site_stop`, margin and error rate."""
    input_offsets = np.zeros(timeline.parameters[0].register_file_size // LANE_COUNT, np.int64)
    input_start = row_count = 0
    for index, step in enumerate(timeline.steps):
        for source in timeline.inputs[input_start : step.input_stop]:
            input_offsets[source.address // LANE_COUNT] = source.offset
        members, lowest, highest = sites[site_offsets[index] : site_offsets[index + 1]], np.inf, 0.0
        for site in members:
            rate = np.float64(timeline.decay_classes[site.decay_class].error_rate)
            lowest, highest = min(lowest, rate), max(highest, rate)
            margin = site.offset + input_offsets[site.start_address // LANE_COUNT]
            step.margin = max(step.margin, margin)
        row_rate, first_row = max(lowest, highest / _MAX_REPEAT_COUNT, 1e-30), row_count
        for site in members:
            rate = timeline.decay_classes[site.decay_class].error_rate
            site.repeat_count = 1 if step.is_packed else np.ceil(rate / row_rate)
            row_count += site.repeat_count
        step.error_rate = row_rate * (row_count - first_row) if len(members) else 0
        step.site_stop, input_start = row_count, step.input_stop


def _number_sites(
    evaluation: Evaluation, positions: Array, is_packed: Array
) -> tuple[Array, LinkSites]:
    """Return the link program's packed or sparse site of the operations at `positions`."""
    distributed, qpu_count = evaluation.distributed, evaluation.hardware.qpu_count
    operations = distributed.circuit.operations
    global_sites, operation_sites = np.full((2, len(operations)), -1, np.int32)
    site_offsets: list[Array] = []
    for selected in (np.sort(positions[is_packed]), np.sort(positions[~is_packed])):
        qpus = distributed.qubit_qpus[operations["a"][selected]]
        order, offsets = sort_by_key(qpus, qpu_count)
        global_sites[selected[order]] = np.arange(len(order))
        local_sites = global_sites[selected] - offsets[qpus]
        operation_sites[selected] = -2 - local_sites if site_offsets else local_sites
        site_offsets.append(offsets)
    return global_sites[positions], LinkSites(operation_sites, *site_offsets)


def lower_link_program(evaluation: Evaluation) -> tuple[dict[str, Array], LinkSites]:
    """Return the arrays of `link.bin`, and the sites for the QPU programs."""
    pilot, waiting, noisy = evaluation.pilot, evaluation.waiting, evaluation.noisy
    steps, requests = pilot.timeline.steps.copy(), pilot.timeline.requests.copy()
    rows = np.flatnonzero(waiting.groups["stop"][waiting.sites["group"]])
    group_indices = waiting.sites["group"][rows]
    groups = waiting.groups.take(group_indices)
    probabilities = (2 * pilot.idle_means[:, 0] + pilot.idle_means[:, 1])[group_indices]
    is_ageing, site_steps = groups["decay_class"] == PAIR_CLASS, groups["stop"] - 1
    is_likely = probabilities >= _MIN_PACKED_PROBABILITY
    steps["is_packed"][site_steps[is_likely & ~is_ageing]] = 1
    is_packed = np.where(is_ageing, is_likely, steps["is_packed"][site_steps] > 0)

    is_repeated = ~evaluation.routes.is_direct
    pair_positions = noisy.pair_positions[evaluation.request_pairs[is_repeated]]
    numbers, link_sites = _number_sites(
        evaluation,
        np.append(noisy.site_positions[rows], pair_positions),
        np.append(is_packed, np.ones(len(pair_positions), bool)),
    )
    numbers, requests["site"][is_repeated] = np.split(numbers, [len(rows)])
    aged_requests = evaluation.schedule.clocks["request"][groups["stop"][is_ageing]]
    requests["site"][aged_requests] = np.where(is_packed, numbers, -2 - numbers)[is_ageing]

    sites = np.zeros(len(rows), IDLE_SITE)
    zero_address = pilot.timeline.parameters[0]["zero_address"]
    sites["start_address"] = zero_address + groups["start"] * LANE_COUNT
    sites["offset"] = to_ticks(groups["offset"], pilot.tick)
    sites["site"], sites["decay_class"] = numbers, groups["decay_class"]
    order, offsets = sort_by_key(site_steps[~is_ageing], len(steps))
    sites = sites[~is_ageing].take(order)
    timeline = pilot.timeline._replace(steps=steps, requests=requests)
    _describe_envelopes(timeline, sites, offsets)
    timeline = reuse_registers(timeline._replace(idle_sites=sites.repeat(sites["repeat_count"])))

    # Integers keep the program's digest independent of the order of summation.
    event_count = np.rint(probabilities[~is_packed] * 1e9).astype(np.int64).sum() / 1e9
    arrays = timeline._asdict() | pilot.constants._asdict()
    arrays["packed_offsets"], arrays["sparse_offsets"] = link_sites[1:]
    return arrays | {"expected_event_count": np.array(event_count)}, link_sites
