"""Slot policies that lost to borrowing; see journal/scheduler.md.

Each runs one shot at a time on the steps of the baseline plan, which keeps no slot. Its mean waits
then replace the pilot's in the predicted error rate.

python -m experiments.link_policies --qpus 48 64
"""

import argparse
import dataclasses
import heapq
import time

import numba
import numpy as np

from qpunet.simulation.estimation.prediction import predict_error_rate
from qpunet.simulation.kernels.sorting import sort_by_key
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.spec.configuration import Configuration, Link, Qpu

LINK, QPU = Link(), Qpu()
SUCCESS_PROBABILITY, ATTEMPT_TIME, CUTOFF = LINK.success_probability, LINK.attempt_time, LINK.cutoff
GATE_TIME, HOLD_TIME = QPU.two_qubit_gate_time, QPU.two_qubit_gate_time + QPU.measurement_time
SLOT_COUNT = 4


@numba.njit
def draw_pair_time():
    return np.random.geometric(SUCCESS_PROBABILITY) * ATTEMPT_TIME


@numba.njit
def run_static(steps, qpus, is_best_fit, buffer_size):
    """Serve the requests in the plan's order. Returns the clocks and the total age of the pairs.

    Best fit takes the latest slot that is free at the start. A later request may then start in an
    earlier slot, which no controller can know to be spare by that time.

    With a buffer, a pair is generated as soon as both ends have a slot and one of `buffer_size`
    spare data slots, and waits in the latter.
    """
    stops, requests, sources, offsets = steps
    clocks, slots = np.zeros(len(stops)), np.zeros((qpus.max() + 1, SLOT_COUNT))
    buffers, total_age = np.zeros((len(slots), buffer_size)), 0.0
    for clock in range(1, len(stops)):
        for index in range(stops[clock - 1], stops[clock]):
            clocks[clock] = max(clocks[clock], clocks[sources[index]] + offsets[index])
        if requests[clock] < 0:
            continue
        a, b = qpus[requests[clock]]
        trigger = max(buffers[a].min(), buffers[b].min()) if buffer_size else clocks[clock]
        start = max(trigger, slots[a].min(), slots[b].min())
        herald = start + draw_pair_time()
        while herald + CUTOFF < clocks[clock]:
            herald += CUTOFF + draw_pair_time()
        clocks[clock] = max(clocks[clock], herald + GATE_TIME * (buffer_size > 0))
        total_age += clocks[clock] - herald
        for qpu in (a, b):
            slot = slots[qpu].argmin()
            for other in range(SLOT_COUNT * is_best_fit):
                slot = other if slots[qpu, slot] < slots[qpu, other] <= start else slot
            slots[qpu, slot] = herald + (GATE_TIME if buffer_size else HOLD_TIME)
            if buffer_size:
                buffers[qpu, buffers[qpu].argmin()] = clocks[clock] + HOLD_TIME
    return clocks, total_age


@numba.njit
def run_dynamic(steps, qpus, successors):
    """Whenever something changes, start the first ready requests whose ends have free slots."""
    (stops, requests, _, offsets), (rows, row_offsets, readers) = steps, successors
    clocks, missing_counts = np.zeros(len(stops)), np.diff(np.append(0, stops))
    free_counts = np.full(qpus.max() + 1, SLOT_COUNT)
    waiting = [[0][:0] for _ in free_counts]
    ready, finished, freed = 0, 1, 2
    events = [(0.0, 0, finished)]
    while events:
        now, clock, kind = heapq.heappop(events)
        if kind == finished:
            clocks[clock] = now
            for index in rows[row_offsets[clock] : row_offsets[clock + 1]]:
                reader = readers[index]
                clocks[reader] = max(clocks[reader], now + offsets[index])
                missing_counts[reader] -= 1
                if missing_counts[reader] == 0:
                    next_kind = ready if requests[reader] >= 0 else finished
                    heapq.heappush(events, (clocks[reader], reader, next_kind))
            continue
        ends = qpus[requests[clock]]
        for qpu in ends:
            if kind == ready:
                waiting[qpu].append(clock)
            free_counts[qpu] += kind == freed
        for candidate in (
            [clock] if kind == ready else sorted(set(waiting[ends[0]] + waiting[ends[1]]))
        ):
            a, b = qpus[requests[candidate]]
            if free_counts[a] and free_counts[b]:
                for qpu in (a, b):
                    waiting[qpu].remove(candidate)
                    free_counts[qpu] -= 1
                herald = now + draw_pair_time()
                heapq.heappush(events, (herald, candidate, finished))
                heapq.heappush(events, (herald + HOLD_TIME, candidate, freed))
    return clocks, 0.0


def predict_with_clocks(evaluation, circuit, clocks, mean_age):
    """Return the predicted error rate for the waits of `clocks`, float[clock, shot] seconds."""
    groups, table = evaluation.waiting.groups, evaluation.hardware.link_table.copy()
    waits = clocks[groups["stop"]] - clocks[groups["start"]] + groups["offset"][:, None] / 1e12
    rates = evaluation.waiting.rates[groups["decay_class"], 1:]
    means = np.outer(-np.expm1(-waits * rates).mean(axis=1) / 2, [0, 1])
    if mean_age:  # Two transfers into data slots, and the wait there.
        table["pair_errors"] += 2 * QPU.protocol_error * 4 / 15 + np.array(
            [0, mean_age / QPU.t2, 0]
        )
    changed = dataclasses.replace(
        evaluation,
        hardware=dataclasses.replace(evaluation.hardware, link_table=table),
        pilot=dataclasses.replace(evaluation.pilot, idle_means=means),
    )
    return predict_error_rate(changed.distributed.circuit, circuit)


def compare_policies(qpu_count, distance, rounds, shot_count):
    circuit = {"generator": "surface_code:rotated_memory_x", "noise": 0.001}
    settings = {
        "circuit": circuit | {"distance": distance, "rounds": rounds},
        "network": {"qpu_count": qpu_count},
        "plan": {
            "partition": "graph",
            "remote_gate": "gate",
            "packing": "none",
            "prefetch_depth": 0,
        },
    }
    serialized_plan = compile_configuration(
        Configuration.model_validate(settings), None
    ).serialized_plan
    for depth in (0, 1, 3, 8, 2):
        configuration = Configuration.model_validate(settings | {"link": {"borrow_depth": depth}})
        compiled = compile_configuration(configuration, None, serialized_plan=serialized_plan)
        evaluation = compiled.plan.evaluation
        rate = predict_error_rate(evaluation.distributed.circuit, compiled.circuit)
        print(f"{qpu_count} depth {depth}: {evaluation.pilot.mean_duration_s:.2f} s, {rate:.2e}")
    schedule = evaluation.schedule
    stops, sources = schedule.clocks["input_stop"].copy(), schedule.inputs["clock"].astype(np.int32)
    requests = np.full(len(stops), -1)
    requests[schedule.request_clocks] = np.arange(len(schedule.request_clocks))
    steps = (stops, requests, sources, schedule.inputs["offset"] / 1e12)
    qpus = evaluation.routes.qpus.reshape(-1, 2)
    readers = np.arange(len(stops)).repeat(np.diff(stops, prepend=0))
    for name, run_shot, arguments in [
        ("first free", run_static, (False, 0)),
        ("best fit", run_static, (True, 0)),
        ("first free, 8 buffer slots", run_static, (False, 8)),
        ("best fit, 8 buffer slots", run_static, (True, 8)),
        ("dynamic", run_dynamic, ((*sort_by_key(sources, len(stops)), readers),)),
    ]:
        run_shot(steps, qpus, *arguments)
        start_s = time.process_time()
        shots, ages = zip(
            *(run_shot(steps, qpus, *arguments) for _ in range(shot_count)), strict=True
        )
        shot_us, clocks = (time.process_time() - start_s) / shot_count * 1e6, np.stack(shots, 1)
        rate = predict_with_clocks(evaluation, compiled.circuit, clocks, np.mean(ages) / len(qpus))
        print(
            f"{qpu_count} {name}: {clocks.max(axis=0).mean():.2f} s, {rate:.2e}, {shot_us:,.0f} us"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--qpus", nargs="+", type=int, default=[48, 64])
    parser.add_argument("--distance", type=int, default=31)
    parser.add_argument("--rounds", type=int, default=54)
    parser.add_argument("--shots", type=int, default=64)
    options = parser.parse_args()
    for count in options.qpus:
        compare_policies(count, options.distance, options.rounds, options.shots)
