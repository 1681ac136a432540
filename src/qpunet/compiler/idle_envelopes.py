"""Merges idle groups into envelopes, so that link nodes test fewer intervals in every shot.

An envelope runs from the beginning of a step to the end of one, and is at least as long as each of
its members in every shot. A link node draws errors over the envelope and keeps each with the
probability that it falls within its member, which is exact for a Poisson process.
"""

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.evaluation import Evaluation
from qpunet.compiler.schedule import ANCHORS_PER_REQUEST, BEGIN
from qpunet.compiler.waiting_sites import get_decay_rates

_MAX_DECAYS_PER_SHOT = 0.5
"""If a shot lasts more than this many T2, rejected draws cost more than envelopes save."""


def _find_step_ends(evaluation: Evaluation, request_qpus: Array) -> Array:
    """Return the anchor at which each request's step ends, at its source and its destination."""
    schedule = evaluation.schedule
    waves = schedule.task_stages[schedule.request_tasks].astype(np.int64)
    step_keys = waves[:, None] * evaluation.hardware.qpu_count + request_qpus
    steps = np.unique(step_keys, return_inverse=True)[1].reshape(step_keys.shape)
    ends = np.zeros(steps.size, np.int64)
    np.maximum.at(ends, steps, np.add.outer(ANCHORS_PER_REQUEST * np.arange(len(waves)), [2, 3]))
    return np.asarray(ends[steps])


def build_envelopes(evaluation: Evaluation, is_packed: Array) -> tuple[Array, Array]:
    """Return the envelopes as `GROUP` rows, and the envelope of each of the pilot's idle groups.

    A packed group, or one of communication qubits, is its own envelope.
    """
    pilot, waiting = evaluation.pilot, evaluation.waiting
    groups = waiting.groups[pilot.group_rows]
    is_merged = ~is_packed & (groups["is_comm"] == 0)
    if pilot.mean_duration_s * get_decay_rates(evaluation.hardware)[1][0] > _MAX_DECAYS_PER_SHOT:
        return groups, np.arange(len(groups))

    group_qpus = np.zeros(len(waiting.groups), np.int32)
    site_qpus = evaluation.protocols.qubit_qpus[waiting.sites["qubit"]]
    np.maximum.at(group_qpus, waiting.sites["group"], site_qpus)
    request_qpus = evaluation.graph.tasks["qpus"][evaluation.schedule.request_tasks]

    def find_consumptions(anchors: Array) -> tuple[Array, Array, Array]:
        """Return the merged groups whose anchor is a consumption, with its request and side."""
        rows = np.flatnonzero(is_merged & (anchors % ANCHORS_PER_REQUEST == 1))
        requests = anchors[rows] // ANCHORS_PER_REQUEST
        is_destination = request_qpus[requests, 1] == group_qpus[pilot.group_rows[rows]]
        return rows, requests, is_destination.astype(np.int64)

    rows, requests, sides = find_consumptions(groups["start"])
    begin_anchors, begin_offsets = evaluation.schedule.request_times[requests, sides, BEGIN].T
    groups["start"][rows] = begin_anchors
    groups["offset"][rows] += pilot.tick - begin_offsets  # One tick covers the rounding of both.
    rows, requests, sides = find_consumptions(groups["stop"])
    groups["stop"][rows] = _find_step_ends(evaluation, request_qpus)[requests, sides]

    keys = groups["start"].astype(np.int64) << 31 | groups["stop"]
    keys = np.where(is_merged, keys, -1 - np.arange(len(keys)))
    _, first_members, indices = np.unique(keys, return_index=True, return_inverse=True)
    envelopes = groups[first_members]
    np.maximum.at(envelopes["offset"], indices, groups["offset"])
    return envelopes, indices
