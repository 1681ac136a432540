"""How a request that has its slots makes and stores pairs, until one is consumed."""

import math

from tests.support.event_simulator import pair_errors
from tests.support.event_simulator.routes import RouteRun


class _Generation:
    """The stored pair of a request.

    Attributes:
        herald_time: that of the stored pair, which may lie ahead by a protocol time, or None.
        next_time: when `advance` next has something to do by itself.
    """

    def __init__(self, request, network, draws, log):
        self._request, self._network, self._draws, self._log = request, network, draws, log
        self.herald_time, self.next_time, self.expiry_count = None, math.inf, 0

    def _store_pair(self, errors, creation_time, herald_time):
        """Set the last time at which the pair is usable, and bounds on it for rounding errors."""
        network, margin = self._network, pair_errors.ROUNDING_MARGIN
        self.herald_time = herald_time
        self._min_usable_time, self._usable_time, self._max_usable_time = (
            min(
                herald_time + network.cutoff,
                creation_time + pair_errors.find_max_age(errors, network, offset),
            )
            for offset in (margin, 0.0, -margin)
        )

    def can_consume(self, now):
        is_heralded = self.herald_time is not None and self.herald_time <= now
        if is_heralded and now >= self._min_usable_time != self._max_usable_time:
            self._log.is_marginal = True
        return is_heralded and now <= self._usable_time

    def _discard_pair(self):
        is_cutoff = self._usable_time == self.herald_time + self._network.cutoff
        kind = "direct" if self._request.is_direct else "routed"
        self._log.count(f"{kind} expiry by {'cutoff' if is_cutoff else 'min_pair_fidelity'}")
        self.herald_time = None
        self.expiry_count += 1


class DirectGeneration(_Generation):
    """Attempts on one link, which can be interrupted."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._hop, self._source, self.attempt_start = self._request.hops[0], None, None

    def advance(self, now, is_ready, can_attempt):
        """Complete the attempts that end at `now`, and start or interrupt the next one."""
        while True:
            if self.attempt_start is not None and now == self.next_time:
                self._end_attempt(now)
                self._log.complete_attempts(self._hop, 1, now)
                if self._source.complete_attempt():
                    self._log.arrival_times[self._request.pair, 0] = now
                    self._source = None
                    self._store_pair(self._hop.errors, now, now)
            if self.herald_time is not None:
                if self.can_consume(now) and (is_ready or now < self._usable_time):
                    self.next_time = self._usable_time
                    return
                self._discard_pair()
            if not can_attempt:
                if self.attempt_start is not None:
                    self._log.count("interrupted attempt", self.attempt_start < now)
                    self._end_attempt(now)
                self.next_time = math.inf
                return
            if self.attempt_start is None:
                self._source = self._source or self._draws.start_pair(self._request.pair, 0)
                self.attempt_start, self.next_time = now, now + self._hop.attempt_time
            if self.next_time > now:
                return

    def _end_attempt(self, now):
        for qpu in self._hop.qpus:
            self._log.record_attempts(qpu, 1, self.attempt_start, now)
        self.attempt_start = None


class RoutedGeneration(_Generation):
    """Runs of a route with swapping or purification: the paragraph "Delivery"."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.is_running, self._run = False, None

    def advance(self, now, is_ready, can_attempt):
        self.is_running |= can_attempt
        network = self._network
        while self.is_running:
            if self.herald_time is None:
                self._run = self._run or RouteRun(
                    self._request, now, network, self._draws, self._log
                )
                errors = self._run.advance(now)
                if errors is None:
                    self.next_time = self._run.next_time
                    return
                delay = network.protocol_time if len(self._request.hops) > 1 else 0
                self._store_pair(errors, now, now + delay)
                self._run = None
            restart_time = max(self._usable_time, self.herald_time + network.tick)
            if (self.can_consume(now) and is_ready) or now < restart_time:
                self.next_time = self.herald_time if now < self.herald_time else restart_time
                return
            self._discard_pair()
