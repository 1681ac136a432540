"""The section "Swapping and purification": one run of a route, until a segment spans it."""

import itertools
import math
from typing import NamedTuple

from tests.support.event_simulator import pair_errors

_MAX_JOIN_COUNT = 16


class _Segment(NamedTuple):
    first_hop: int
    last_hop: int
    creation_time: int
    errors: tuple


class RouteRun:
    """Call `advance` at each `next_time`, until it returns the end-to-end pair's errors.

    `turns` has by `first_turn` the hop that last used a shared analyzer, and outlasts a run.
    """

    def __init__(self, request, start_time, network, draws, log, switches, turns):
        self._analyzers = [switches.list_analyzers(request, hop) for hop in request.hops]
        self._turns, self.is_late = turns, False
        self._join_counts, self._is_draining = [0] * len(request.hops), False
        self._deadline = start_time + min(hop.deadline for hop in request.hops)
        self._pair, self._hops = request.pair, request.hops
        self._network, self._draws, self._log = network, draws, log
        self._now, self._due_time, self._segments = start_time, 0, []
        # By hop index. A process yields the time of its next step, and returns its pair's errors.
        self._processes, self._step_times, self._queue = {}, {}, []
        protocol_time = network.protocol_time
        self._min_times = [
            2**hop.round_count // hop.parallel_count * hop.attempt_time
            + (2**hop.round_count - 1) * protocol_time
            for hop in self._hops
        ]
        unit = math.gcd(*(hop.attempt_time for hop in self._hops))
        if any(hop.round_count for hop in self._hops):
            unit = math.gcd(unit, protocol_time)
        turn_switches = [hop.switch for hop in self._hops if hop.first_turn is not None]
        unit = math.gcd(unit, *(network.reconfiguration_times[x] for x in turn_switches))
        self._exclusive_repeaters = request.exclusive_qpus - set(request.ends)
        log.count("exclusive repeater", self._exclusive_repeaters)
        self._is_queued = network.max_parallel_attempts == 1 or bool(
            turn_switches or self._exclusive_repeaters
        )
        self._lifetime = _round_down(network.cutoff, unit if all(self._min_times) else 0)
        self._start_hops(range(len(self._hops)))

    @property
    def _next_event_time(self):
        expiry_times = [segment.creation_time + self._lifetime for segment in self._segments]
        return min([*self._step_times.values(), *expiry_times])

    @property
    def next_time(self):
        return min(self._next_event_time, self._deadline)

    def advance(self, now):
        self._now = now
        while self._next_event_time == now:
            while now in self._step_times.values():
                self._step_hop(min(self._step_times, key=self._step_times.get))
            self._swap_segments()
            for segment in self._segments:
                if (segment.first_hop, segment.last_hop) == (0, len(self._hops) - 1):
                    return segment.errors
            for segment in self._segments:
                if segment.creation_time + self._lifetime == now:
                    self._log.count("segment expiry")
                    self._segments.remove(segment)
                    if self._is_queued and min(self._join_counts) >= _MAX_JOIN_COUNT:
                        self._log.count("restart of a queued route")
                        self._segments, self._is_draining = [], True
                        self._restart_if_idle()
                    else:
                        self._start_hops(range(segment.first_hop, segment.last_hop + 1))
                    break
        self.is_late = now == self._deadline
        return (1, 0, 0, 0) if self.is_late else None

    def _restart_if_idle(self):
        if not self._queue:
            self._join_counts, self._is_draining = [0] * len(self._hops), False
            self._start_hops(range(len(self._hops)))

    def _start_hops(self, indices):
        if self._is_queued:
            for index in indices:
                self._join_counts[index] += 1
            self._queue += sorted(indices, key=lambda index: index % 2)
            self._start_queued_hops()
            return
        time, max_time = self._now, max(self._min_times[index] for index in indices)
        if time < self._due_time and time + max_time > self._due_time + self._lifetime:
            time = self._due_time + self._lifetime
        self._due_time = max(self._due_time, time + max_time)
        for index in indices:
            start_time = max(time, self._due_time - self._lifetime - self._min_times[index])
            self._log.count("delayed hop", start_time > self._now)
            self._processes[index], self._step_times[index] = self._run_hop(index), start_time

    def _is_conflicting(self, index, other):
        first_turn = self._hops[index].first_turn
        repeater = self._hops[max(index, other)].qpus[0]
        is_adjacent = abs(index - other) == 1 and (
            self._network.max_parallel_attempts == 1 or repeater in self._exclusive_repeaters
        )
        return is_adjacent or (
            first_turn is not None and first_turn == self._hops[other].first_turn
        )

    def _start_queued_hops(self):
        for position, index in enumerate(self._queue):
            is_blocked = any(self._is_conflicting(index, other) for other in self._queue[:position])
            self._log.count("queued hop", is_blocked)
            if index not in self._processes and not is_blocked:
                self._processes[index], self._step_times[index] = self._run_hop(index), self._now

    def _step_hop(self, index):
        try:
            self._step_times[index] = next(self._processes[index])
        except StopIteration as result:
            del self._processes[index], self._step_times[index]
            self._segments.append(_Segment(index, index, self._now, result.value))
            self._log.arrival_times[self._pair, index] = self._now
            if index in self._queue:
                self._queue.remove(index)
                self._start_queued_hops()
            if self._is_draining:
                self._segments.clear()
                self._restart_if_idle()

    def _swap_segments(self):
        segments = []
        for right in sorted(self._segments):
            if segments and segments[-1].last_hop + 1 == right.first_hop:
                self._log.count("swap")
                left, repeater = segments.pop(), self._hops[right.first_hop].qpus[0]
                errors = pair_errors.multiply_errors(
                    self._add_storage(left.errors, left.creation_time),
                    self._add_storage(right.errors, right.creation_time),
                    pair_errors.compute_repeater_errors(self._network.protocol_errors[repeater]),
                )
                right = _Segment(left.first_hop, right.last_hop, self._now, errors)
            segments.append(right)
        self._segments = segments

    def _add_storage(self, errors, creation_time):
        assert self._now - creation_time <= self._network.cutoff, "a pair is used past cutoff"
        return pair_errors.add_storage(errors, self._now - creation_time, self._network)

    def _generate_pairs(self, index):
        """Attempt until `parallel_count` pairs exist, and return the first one's arrival time."""
        hop, draws = self._hops[index], self._draws
        max_age = _round_down(self._network.cutoff, hop.attempt_time)
        attempting = [draws.start_pair(self._pair, index) for _ in range(hop.parallel_count)]
        arrival_time = None
        while attempting:
            start_time = self._now
            yield start_time + hop.attempt_time
            self._log.record_attempts(
                hop, len(attempting), start_time, self._now, self._analyzers[index]
            )
            self._log.complete_attempts(hop, len(attempting), self._now)
            attempting = [source for source in attempting if not source.complete_attempt()]
            if len(attempting) < hop.parallel_count and arrival_time is None:
                arrival_time = self._now
            if attempting and arrival_time is not None and self._now == arrival_time + max_age:
                self._log.count("expiry of a parallel pair")
                attempting.append(draws.start_pair(self._pair, index))
                arrival_time = None
        return arrival_time

    def _run_hop(self, index):
        hop, network, stored_pairs = self._hops[index], self._network, {}
        protocol_errors = [network.protocol_errors[qpu] for qpu in hop.qpus]
        if hop.first_turn is not None and self._turns.get(hop.first_turn, hop.first_turn) != index:
            self._log.count("turn on an analyzer")
            self._turns[hop.first_turn] = index
            yield self._now + network.reconfiguration_times[hop.switch]
        while True:
            arrival_time = yield from self._generate_pairs(index)
            if hop.parallel_count == 2:
                stored_pairs[0] = hop.errors, arrival_time
            errors = hop.errors
            for level in itertools.count():
                if level == hop.round_count:
                    return errors
                stored_errors, storage_time = stored_pairs.pop(level, (None, None))
                if stored_errors is None or self._now - storage_time > network.cutoff:
                    self._log.count("expiry before purification", stored_errors is not None)
                    stored_pairs[level] = errors, self._now
                    break
                counts = [self._log.count_attempts(x, storage_time, self._now) for x in hop.qpus]
                stored_errors = pair_errors.add_attempts(stored_errors, counts, hop, network)
                probability, errors = pair_errors.purify_pairs(
                    self._add_storage(stored_errors, storage_time), errors, *protocol_errors
                )
                yield self._now + network.protocol_time
                self._log.record_round(hop, storage_time, self._now, counts)
                threshold = self._draws.complete_round(self._pair, index)
                self._log.is_marginal |= abs(probability - threshold) < pair_errors.ROUNDING_MARGIN
                self._log.count("purification" if probability > threshold else "failed round")
                if probability <= threshold:
                    break
                errors = pair_errors.add_storage(errors, network.protocol_time, network)


def _round_down(time, unit):
    return time // unit * unit if unit and time < math.inf else time
