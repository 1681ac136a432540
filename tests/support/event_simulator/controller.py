"""The event loop, with the policy's rules 1 to 4.

Attempts, heralds and consumptions happen at the time `now`. Communication qubits are allocated for
the time `now + notice`, because a borrower must stop that early. The controller computes a time
only once it is known, so it could not do this if a rule needed a later draw.
"""

import collections
import heapq
import math

from tests.support.event_simulator.generation import DirectGeneration, RoutedGeneration
from tests.support.event_simulator.shot_log import ShotLog
from tests.support.event_simulator.switches import Switches

_QUEUE, _SOURCE, _DESTINATION, _DONE = range(4)
"""What a request that tries to borrow waits for."""


class _RequestState:
    """A time is infinite until it is known. `yield_time` is when a borrower stops attempting."""

    def __init__(self, request, generation):
        self.request, self.generation, self.borrow_stage = request, generation, _QUEUE
        self.ready_time = self.prefetch_time = self.start_time = math.inf
        self.own_time = self.yield_time = math.inf


class Controller:
    """Runs one shot.

    Attributes:
        end_times: by `Operation`, except for preparations.
        herald_times: by pair, for the one that was consumed.
        late_pairs: those on which their request gave up.
    """

    def __init__(self, graph, requests, network, policy, draws):
        self._network, self._policy, self.log = network, policy, ShotLog()
        self._states, self.late_pairs = [], set()
        self._switches = Switches(requests, network, policy, self.log)
        self._holdings = collections.defaultdict(list)
        for request in requests:
            generation_class = DirectGeneration if request.is_direct else RoutedGeneration
            generation = generation_class(request, network, draws, self.log, self._switches)
            self._states.append(_RequestState(request, generation))
            for holding in request.holdings:
                self._holdings[holding.qpu].append(holding)
        self._unknown = [operation for operation in graph.operations if operation.pair is None]
        self.end_times, self.herald_times = {}, {}
        self._free_times, self._consumption_times = {}, {-1: 0}
        self._now, self._wake_times = -policy.notice, [0]

    def run(self):
        self._propagate_times()
        while active := [s for s in self._states if s.request.pair not in self.herald_times]:
            # No request waits for a later one, so one pass in order settles an instant.
            claims, demands = collections.Counter(), collections.Counter()
            next_time = math.inf
            self._switches.start_pass(self._now)
            for state in active:
                self._advance_request(state, claims, demands)
                if state.request.pair not in self.herald_times:
                    next_time = min(next_time, state.generation.next_time)
            while self._wake_times and self._wake_times[0] <= self._now:
                heapq.heappop(self._wake_times)
            self._now = min(
                [next_time, self._switches.find_next_time(self._now), *self._wake_times[:1]]
            )
            if self._now == math.inf:
                break
        assert len(self.herald_times) == len(self._states), "a request never finishes"
        self._check_physics()

    def _announce_time(self, time):
        """Wake up to allocate qubits for `time`, and at `time`."""
        assert time - self._policy.notice >= self._now, "a time is known with less than notice"
        heapq.heappush(self._wake_times, time - self._policy.notice)
        heapq.heappush(self._wake_times, time)
        return time

    def _propagate_times(self):
        """Compute every time that has just become known."""
        known_time, consumed = max(self._now, 0), self._consumption_times
        min_time = self._now + self._policy.notice
        for operation in self._unknown:
            if consumed.keys() >= operation.pairs:
                end_time = operation.compute_end(self.end_times, known_time, consumed)
                self.end_times[operation] = end_time
        self._unknown = [o for o in self._unknown if o not in self.end_times]
        for state in self._states:
            request = state.request
            if state.ready_time == math.inf and consumed.keys() >= request.ready_pairs:
                times = [self.end_times[operation] for operation in request.prerequisites]
                if request.timer:
                    times.append(consumed[request.timer[0]] + request.timer[1])
                state.ready_time = self._announce_time(max([min_time, *times]))
            timer = request.prefetch_timer
            if state.prefetch_time == math.inf and timer and timer[0] in consumed:
                state.prefetch_time = self._announce_time(max(min_time, known_time + timer[1]))
            for holding in request.holdings:
                if holding not in self._free_times and holding.last_operation in self.end_times:
                    free_time = max(min_time, self.end_times[holding.last_operation])
                    self._free_times[holding] = self._announce_time(free_time)

    def _advance_request(self, state, claims, demands):
        """`claims` and `demands` are earlier requests' claimed and needed attempt slots."""
        request, generation, now = state.request, state.generation, self._now
        self._switches.advance(request, now, is_started=False)
        is_consumed = state.start_time <= now and self._generate_pair(state, claims, demands)
        if not is_consumed and state.own_time == math.inf:
            self._allocate_qubits(state, now + self._policy.notice)
            is_consumed = state.start_time <= now and self._generate_pair(state, claims, demands)
        if is_consumed:
            return
        for qpu, count in request.attempt_counts.items():
            demands[qpu] += count
        if request.is_direct:
            is_stored = generation.herald_time is not None and not generation.expiry_count
            has_claim = state.start_time <= now and not is_stored
        else:
            has_claim = generation.is_running
        if has_claim:
            claims.update(request.attempt_counts)

    def _generate_pair(self, state, claims, demands):
        """Apply rule 4, and return whether the pair is consumed."""
        request, generation, now = state.request, state.generation, self._now
        used_counts = claims if request.is_direct else demands
        has_slots = all(
            used_counts[qpu] == 0
            if count == math.inf
            else used_counts[qpu] + count < (self._policy.attempt_counts[qpu] or math.inf) + 1
            for qpu, count in request.attempt_counts.items()
        )
        is_excluded = any(used_counts[qpu] == math.inf for qpu in request.attempt_counts)
        self.log.count("wait for an exclusive request", is_excluded)
        self.log.count("direct wait for an exclusive request", is_excluded and request.is_direct)
        has_qubits = not state.yield_time <= now < state.own_time
        was_attempting = request.is_direct and generation.attempt_start is not None
        self.log.count("preemption", was_attempting and not has_slots)
        generation.advance(now, state.ready_time <= now, has_slots and has_qubits)
        if state.ready_time > now or not generation.can_consume(now):
            return False
        age = now + request.preparation_time - generation.herald_time
        assert age <= self._network.cutoff, "a pair is used past cutoff"
        self.herald_times[request.pair] = generation.herald_time
        self.late_pairs |= {request.pair} if generation.is_late else set()
        self._switches.report_consumption(request, now)
        self._consumption_times[request.pair] = self.end_times[request.consumption] = now
        self._propagate_times()
        return True

    def _count_spare_qubits(self, request, qpu, time, is_idle=False):
        """Return the slots of `qpu` minus its reserved qubits, or minus the started ones."""
        count = self._policy.comm_counts[qpu] or math.inf
        for holding in self._holdings[qpu]:
            if holding.rank >= request.rank:
                break
            if is_idle and self._states[holding.rank].start_time > time:
                continue
            if holding.last_rank >= request.rank or self._free_times.get(holding, math.inf) > time:
                count -= holding.count
        return count

    def _can_prefetch(self, state, time):
        if state.prefetch_time > time:
            return False
        earlier_states = self._states[: state.request.rank]
        unready = [other.request for other in earlier_states if other.ready_time > time]
        depth = max(sum(qpu in other.route for other in unready) for qpu in state.request.route)
        self.log.count("prefetch limited by depth", depth >= self._policy.prefetch_depth)
        return depth < self._policy.prefetch_depth

    def _allocate_qubits(self, state, time):
        """Apply rules 1 to 3 for `time`."""
        request, is_ready = state.request, state.ready_time <= time
        if not is_ready and not self._can_prefetch(state, time):
            return
        spare_counts = {qpu: self._count_spare_qubits(request, qpu, time) for qpu in request.route}
        if all(spare_counts[qpu] >= count for qpu, count in request.qubit_counts.items()):
            state.own_time = self._announce_time(time)
            state.start_time = min(state.start_time, time)
            self.log.count("prefetch", not is_ready)
            return
        if not is_ready or not request.is_direct:
            return
        source_is_idle, destination_is_idle = (
            self._count_spare_qubits(request, qpu, time, is_idle=True) > 0 for qpu in request.ends
        )
        if state.borrow_stage == _QUEUE and all(
            spare_counts[holding.qpu] + self._policy.borrow_depth * holding.can_borrow > 0
            for holding in request.holdings
        ):
            state.borrow_stage = _SOURCE
        if state.borrow_stage == _SOURCE and source_is_idle:
            state.borrow_stage = _DESTINATION
        if state.borrow_stage == _DESTINATION and destination_is_idle:
            state.borrow_stage = _DONE
            self.log.count("borrow" if source_is_idle else "failed borrow")
            if source_is_idle:
                state.start_time = self._announce_time(time)
        is_borrowing = state.start_time <= time and state.yield_time == math.inf
        if is_borrowing and not (source_is_idle and destination_is_idle):
            self.log.count("yield")
            state.yield_time = self._now

    def _check_physics(self):
        for state in self._states:
            start_time, yield_time = state.start_time, state.yield_time
            has_yielded = yield_time < self._consumption_times[state.request.pair]
            for holding in state.request.holdings:
                end_time = self.end_times[holding.last_operation]
                if has_yielded:
                    self.log.record_qubits(holding.qpu, holding.count, start_time, yield_time)
                resume_time = state.own_time if has_yielded else start_time
                self.log.record_qubits(holding.qpu, holding.count, resume_time, end_time)
            for qpu in state.request.route:
                self.log.record_prefetch(qpu, start_time, state.ready_time)
        self.log.check_limits(self._network, self._policy.prefetch_depth)

    def list_row_end_times(self):
        """Return the end of each timed row of the distributed circuit, by its index."""
        times = {}
        for operation, end_time in self.end_times.items():
            times |= dict.fromkeys(operation.rows, end_time)
            for preparation in operation.preparations:
                time = end_time - operation.duration
                for member in reversed(preparation):
                    times |= dict.fromkeys(member.rows, time)
                    time -= member.duration
        return times
