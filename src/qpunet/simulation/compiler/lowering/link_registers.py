"""Lets the clocks of a link program share registers, so that they stay in the processor's cache."""

from collections.abc import Sequence

import numpy as np

from qpunet.simulation.engine.timeline_format import (
    HERALD,
    LANE_COUNT,
    SEGMENT_STEPS,
    USUAL_REQUEST,
    Timeline,
    count_segments,
)
from qpunet.simulation.kernels.jit import kernel
from qpunet.simulation.kernels.sorting import sort_by_key
from qpunet.support.arrays import Array


@kernel
def _assign_registers(
    definitions: tuple[Array, Array], expiries: tuple[Array, Array], first_register: int
) -> Array:
    """Return each clock's register, given the clocks that each segment writes and reads last."""
    (written, write_offsets), (expired, expiry_offsets) = definitions, expiries
    registers, free_registers = np.zeros(len(written), np.int32), np.empty(len(written), np.int32)
    free_count, next_register = 0, first_register
    for segment in range(len(write_offsets) - 2):
        for clock in written[write_offsets[segment] : write_offsets[segment + 1]]:
            if free_count == 0:
                free_registers[0], free_count, next_register = next_register, 1, next_register + 1
            free_count -= 1
            registers[clock] = free_registers[free_count]
        for clock in expired[expiry_offsets[segment] : expiry_offsets[segment + 1]]:
            free_registers[free_count] = registers[clock]
            free_count += 1
    return registers


def reuse_registers(timeline: Timeline, sites: Sequence[Array], failure_sites: Array) -> Timeline:
    """Return `timeline` with each clock's register reused after the last segment that reads it.

    The addresses in each table of `sites` are updated. They do not affect the result.
    So are those of `failure_sites`. If there are any, stored pairs keep their heralds' registers.
    """
    timeline = Timeline(*(array.copy() for array in timeline))
    steps, requests, parameters = timeline.steps, timeline.requests, timeline.parameters[0]
    indices = np.arange(len(steps), dtype=np.int32) // SEGMENT_STEPS
    segment_count = count_segments(timeline)
    request_segments = indices[steps["kind"] >= USUAL_REQUEST]
    writes = [(steps["address"], indices)]
    if len(failure_sites):
        writes.append((requests["herald_address"], request_segments))
    else:
        requests["herald_address"] = HERALD
    reads = [
        (timeline.inputs["address"], indices.repeat(np.diff(steps["input_stop"], prepend=0))),
        (requests["trigger_address"], request_segments),
        (timeline.finish_times["address"], np.array(segment_count, np.int32)),
    ]
    register_count = parameters["register_file_size"] // LANE_COUNT
    fixed_count = parameters["zero_address"] // LANE_COUNT + 1
    first_uses = np.full(register_count, segment_count, np.int32)
    for addresses, users in writes:
        first_uses[addresses // LANE_COUNT] = users
    first_uses[:fixed_count] = segment_count
    last_uses = first_uses.copy()
    for addresses, users in reads:
        np.maximum.at(last_uses, addresses // LANE_COUNT, users)
    registers = _assign_registers(
        sort_by_key(first_uses, segment_count + 1),
        sort_by_key(last_uses, segment_count + 1),
        fixed_count,
    )
    registers[:fixed_count] = np.arange(fixed_count)
    # A site runs from an input of a step to its clock, so both last until the segment ends.
    columns = [addresses for addresses, _ in (*writes, *reads)]
    for table in (*sites, failure_sites):
        columns += [table["start_address"], table["stop_address"]]
    shifts = (registers - np.arange(len(registers), dtype=np.int32)) * LANE_COUNT
    for addresses in columns:
        addresses += shifts.take(addresses // LANE_COUNT)
    parameters["register_file_size"] = (registers.max() + 1) * LANE_COUNT
    return timeline
