"""Lets the clocks of a link program share registers, so that they stay in the processor's cache."""

import numpy as np

from qpunet.arrays import Array
from qpunet.engine.sorting import sort_by_key
from qpunet.engine.timeline_format import (
    DIRECT_REQUEST,
    HERALD,
    LANE_COUNT,
    REPEATED_REQUEST,
    Timeline,
)
from qpunet.jit import kernel


@kernel
def _assign_registers(
    definitions: tuple[Array, Array], expiries: tuple[Array, Array], first_register: int
) -> Array:
    """Return each clock's register, given the clocks that each step writes and reads last."""
    (written, write_offsets), (expired, expiry_offsets) = definitions, expiries
    registers, free_registers = np.zeros(len(written), np.int32), np.empty(len(written), np.int32)
    free_count, next_register = 0, first_register
    for step in range(len(write_offsets) - 2):
        for clock in written[write_offsets[step] : write_offsets[step + 1]]:
            if free_count == 0:
                free_registers[0], free_count, next_register = next_register, 1, next_register + 1
            free_count -= 1
            registers[clock] = free_registers[free_count]
        for clock in expired[expiry_offsets[step] : expiry_offsets[step + 1]]:
            free_registers[free_count] = registers[clock]
            free_count += 1
    return registers


def reuse_registers(timeline: Timeline) -> Timeline:
    """Return `timeline` with each clock's register reused after the last step that reads it."""
    timeline = Timeline(*(array.copy() for array in timeline))
    steps, requests, parameters = timeline.steps, timeline.requests, timeline.parameters[0]
    indices = np.arange(len(steps), dtype=np.int32)
    request_steps = indices[np.isin(steps["kind"], (DIRECT_REQUEST, REPEATED_REQUEST))]
    writes = [(steps["address"], indices), (requests["ready_address"], request_steps)]
    reads = [
        (timeline.inputs["address"], indices.repeat(np.diff(steps["input_stop"], prepend=0))),
        (requests["trigger_address"], request_steps),
        (timeline.finish_times["address"], np.array(len(steps), np.int32)),
    ]
    register_count = parameters["register_file_size"] // LANE_COUNT
    fixed_count = parameters["zero_address"] // LANE_COUNT + 1
    first_uses = np.full(register_count, len(steps), np.int32)
    for addresses, users in writes:
        first_uses[addresses // LANE_COUNT] = users
    first_uses[:fixed_count] = len(steps)
    last_uses = first_uses.copy()
    for addresses, users in reads:
        np.maximum.at(last_uses, addresses // LANE_COUNT, users)
    registers = _assign_registers(
        sort_by_key(first_uses, len(steps) + 1), sort_by_key(last_uses, len(steps) + 1), fixed_count
    )
    registers[:fixed_count] = np.arange(fixed_count)
    # A site starts at an input of its step.
    for addresses in (
        *(pair[0] for pair in (*writes, *reads)),
        timeline.idle_sites["start_address"],
    ):
        addresses[:] = registers[addresses // LANE_COUNT] * LANE_COUNT
    requests["herald_address"] = HERALD
    parameters["register_file_size"] = (registers.max() + 1) * LANE_COUNT
    return timeline
