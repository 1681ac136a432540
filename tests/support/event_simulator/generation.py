"""How a request that has its slots makes and stores pairs, until one is consumed."""

import math

from tests.support.event_simulator import pair_errors
from tests.support.event_simulator.routes import RouteRun


class _Generation:
    """The stored pair of a request.

    Attributes:
        herald_time: that of the stored pair, which may lie ahead by a protocol time, or None.
        next_time: when `advance` next has something to do by itself.
        is_late: whether the request gave up on the stored pair.
    """

    def __init__(self, request, network, draws, log, switches):
        self._switches, self.is_late = switches, False
        self._request, self._network, self._draws, self._log = request, network, draws, log
        self.herald_time, self.next_time, self.expiry_count = None, math.inf, 0

    def _store_pair(self, errors, creation_time, herald_time):
        """Set the last time at which the pair is usable, and bounds on it for rounding errors."""
        network, margin = self._network, pair_errors.ROUNDING_MARGIN
        self.herald_time = herald_time
        self._switches.report_herald(self._request, herald_time)
        self._log.count(
            f"late {'direct' if self._request.is_direct else 'routed'} pair", self.is_late
        )
        self._min_usable_time, self._usable_time, self._max_usable_time = (
            min(
                herald_time + network.cutoff,
                creation_time + pair_errors.find_max_age(errors, network, offset),
            )
            for offset in (margin, 0.0, -margin)
        )

    def can_consume(self, now):
        is_heralded = self.herald_time is not None and self.herald_time <= now
        use_time = now + self._request.preparation_time
        if is_heralded and use_time >= self._min_usable_time != self._max_usable_time:
            self._log.is_marginal = True
        return is_heralded and use_time <= self._usable_time

    def _discard_pair(self):
        is_cutoff = self._usable_time == self.herald_time + self._network.cutoff
        kind = "direct" if self._request.is_direct else "routed"
        self._log.count(f"{kind} expiry by {'cutoff' if is_cutoff else 'min_pair_fidelity'}")
        self._log.count("expiry of a late pair", self.is_late)
        self.herald_time = None
        self.expiry_count += 1


class DirectGeneration(_Generation):
    """Attempts on one link, which can be interrupted."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._hop, self._source, self.attempt_start = self._request.hops[0], None, None
        self._time_left = self._hop.deadline

    def advance(self, now, is_ready, can_attempt):
        """Complete the attempts that end at `now`, and start or interrupt the next one."""
        while True:
            if self.attempt_start is not None and now == self.next_time:
                is_whole = self._time_left >= self._hop.attempt_time
                self._log.count("attempt cut short by the deadline", not is_whole)
                self._time_left -= now - self.attempt_start
                self._end_attempt(now)
                self._log.complete_attempts(self._hop, int(is_whole), now)
                is_successful = is_whole and self._source.complete_attempt()
                if is_successful or self._time_left == 0:
                    self._log.arrival_times[self._request.pair, 0] = now
                    self._source, self._time_left = None, self._hop.deadline
                    self.is_late = not is_successful
                    self._store_pair(self._hop.errors, now, now)
            if self.herald_time is not None:
                if self.can_consume(now) and is_ready:
                    return
                recall_time = self._switches.report_storage(self._request, now, self._usable_time)
                if self._switches.reservations[self._request]:
                    self._log.is_marginal |= self._min_usable_time != self._max_usable_time and (
                        recall_time - now <= self._usable_time - self._min_usable_time
                        or recall_time == math.inf
                    )
                if now < self._usable_time:
                    self.next_time = min(self._usable_time, recall_time)
                    return
                self._discard_pair()
            analyzer_time = self._switches.advance(self._request, now, is_started=True)
            if not can_attempt or analyzer_time > now:
                if self.attempt_start is not None:
                    self._log.count("interrupted attempt", self.attempt_start < now)
                    self._end_attempt(now)
                self.next_time = analyzer_time if analyzer_time > now else math.inf
                return
            if self.attempt_start is None:
                self._source = self._source or self._draws.start_pair(self._request.pair, 0)
                self.attempt_start = now
                self.next_time = now + min(self._hop.attempt_time, self._time_left)
            if self.next_time > now:
                return

    def _end_attempt(self, now):
        analyzers = self._switches.list_analyzers(self._request, self._hop)
        self._log.record_attempts(self._hop, 1, self.attempt_start, now, analyzers)
        self.attempt_start = None


class RoutedGeneration(_Generation):
    """Runs of a route with swapping or purification: the paragraph "Delivery"."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.is_running, self._run, self._turns = False, None, {}

    def advance(self, now, is_ready, can_attempt):
        if not self.is_running:
            analyzer_time = self._switches.advance(self._request, now, is_started=True)
            self.is_running = can_attempt and analyzer_time <= now
            self.next_time = analyzer_time if analyzer_time > now else math.inf
        network = self._network
        while self.is_running:
            if self.herald_time is None:
                self._run = self._run or RouteRun(
                    self._request, now, network, self._draws, self._log, self._switches, self._turns
                )
                errors = self._run.advance(now)
                if errors is None:
                    self.next_time = self._run.next_time
                    return
                self.is_late = self._run.is_late
                delay = network.protocol_time * (len(self._request.hops) > 1 and not self.is_late)
                self._store_pair(errors, now, now + delay)
                self._run = None
            restart_time = max(self._usable_time, self.herald_time + network.tick)
            if (self.can_consume(now) and is_ready) or now < restart_time:
                self.next_time = self.herald_time if now < self.herald_time else restart_time
                return
            self._discard_pair()
