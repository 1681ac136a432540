"""The section "Switches": which analyzer each request gets, and when it may use it."""

import collections
import math


class Analyzer:
    """`users` are its `Reservation`s in order. It is free from `free_time`, infinite if unknown."""

    def __init__(self, switch):
        self.switch, self.users, self.free_time, self.link = switch, [], 0, None


class Reservation:
    """One analyzer of a request.

    Attributes:
        attempt_time: from when the request may attempt, or infinite if that is not known.
        expiry_time: of the request's first pair.
    """

    def __init__(self, switch, link, share, is_shared, is_direct):
        self.switch, self.link, self.share, self.is_shared = switch, link, share, is_shared
        self.is_direct = is_direct
        self.analyzer = self.candidates = self.previous_link = self.herald_time = None
        self.attempt_time = self.expiry_time = math.inf
        self.is_consumed = self.is_recalled = False

    def list_earlier_users(self):
        return self.analyzer.users[: self.analyzer.users.index(self)]

    def is_analyzer_recalled(self):
        """A recall ends with the first herald after it."""
        recall_time = math.inf
        for user in self.list_earlier_users():
            if user.herald_time > recall_time or not user.is_direct:
                recall_time = math.inf
            recall_time = min(recall_time, user.expiry_time)
        return recall_time < math.inf


class Switches:
    """The analyzers of one shot. Call `advance` for each unconsumed request, in order."""

    def __init__(self, requests, network, policy, log):
        self._network, self._log = network, log
        self._analyzers = [
            [Analyzer(switch) for _ in range(count)]
            for switch, count in enumerate(policy.analyzer_counts)
        ]
        self.reservations = {request: [] for request in requests}
        shares = collections.defaultdict(dict)
        for request in requests:
            for position, hop in enumerate(request.hops):
                if hop.switch is None or not self._analyzers[hop.switch]:
                    continue
                link, is_shared = frozenset(hop.qpus), hop.first_turn is not None
                share = min(policy.analyzer_share, len(self._analyzers[hop.switch]))
                shares[hop.switch][link] = max(
                    shares[hop.switch].get(link, share), hop.parallel_count
                )
                has_share = network.reconfiguration_times[hop.switch] and not is_shared
                for index in range(hop.parallel_count * (hop.first_turn in (None, position))):
                    share = max(policy.analyzer_share - index, 1) if has_share else math.inf
                    reservation = Reservation(hop.switch, link, share, is_shared, request.is_direct)
                    self.reservations[request].append(reservation)
        self._recall_times = {
            switch: network.reconfiguration_times[switch]
            * (sum(shares[switch].values()) > len(self._analyzers[switch]))
            for switch in shares
        }
        self._blocked_switches = set()

    def start_pass(self):
        self._blocked_switches.clear()

    def _reserve_analyzer(self, reservation, siblings, now):
        """Apply rule 1. A request that waits for any analyzer gets one before all later ones."""
        analyzers = self._analyzers[reservation.switch]
        if reservation.switch in self._blocked_switches:
            return
        if reservation.candidates is None:
            own = [analyzer for analyzer in analyzers if analyzer.link == reservation.link]
            # The hop's first analyzer is one of these, or will be.
            taken_count = sum(other.link == reservation.link for other in siblings)
            has_share = len(own) - taken_count >= reservation.share
            reservation.candidates = own if has_share else analyzers
        free = [analyzer for analyzer in reservation.candidates if analyzer.free_time <= now]
        if not free:
            if reservation.candidates is analyzers:
                self._blocked_switches.add(reservation.switch)
            else:
                self._log.count("wait for the link's own analyzer")
            return
        analyzer = reservation.analyzer = min(free, key=lambda analyzer: analyzer.free_time)
        reservation.previous_link, analyzer.free_time = analyzer.link, math.inf
        analyzer.link = None if reservation.is_shared else reservation.link
        analyzer.users.append(reservation)

    def _configure_analyzer(self, reservation, now, is_recalled):
        is_needed = reservation.previous_link != reservation.link
        delay = self._network.reconfiguration_times[reservation.switch]
        self._log.count("reconfiguration" if is_needed else "configured analyzer", delay > 0)
        if is_recalled:
            delay, is_needed = self._recall_times[reservation.switch], True
        reservation.attempt_time = now + delay * is_needed

    def advance(self, request, now, is_started):
        """Return from when `request` may attempt, which is infinite if that is not yet known."""
        reservations = self.reservations[request]
        for index, reservation in enumerate(reservations):
            if reservation.analyzer is None and now >= 0:
                self._reserve_analyzer(reservation, reservations[:index], now)
            if reservation.analyzer is None:
                self._log.count("wait for an analyzer", is_started)
            elif is_started and request.is_direct:
                self._advance_direct_request(reservation, now)
            elif is_started and reservation.attempt_time == math.inf:
                users = reservation.list_earlier_users()
                if not self._network.can_expire or all(user.is_consumed for user in users):
                    self._configure_analyzer(reservation, now, reservation.is_analyzer_recalled())
        return max((reservation.attempt_time for reservation in reservations), default=now)

    def _advance_direct_request(self, reservation, now):
        """Apply rules 2 and 3."""
        if reservation.herald_time is None and not reservation.is_recalled:
            if reservation.is_analyzer_recalled():
                self._log.count("request interrupted by a recall")
                reservation.is_recalled, reservation.attempt_time = True, math.inf
            elif reservation.attempt_time == math.inf:
                self._configure_analyzer(reservation, now, False)
        if reservation.is_recalled and reservation.attempt_time == math.inf:
            users = reservation.list_earlier_users()
            if all(user.is_consumed for user in users):
                self._configure_analyzer(reservation, now, True)

    def list_analyzers(self, request, hop):
        return [
            reservation.analyzer
            for reservation in self.reservations[request]
            if reservation.switch == hop.switch
            and (reservation.is_shared or reservation.link == frozenset(hop.qpus))
        ]

    def report_herald(self, request, time):
        """Free the analyzers of `request`, if this is its first herald."""
        for reservation in self.reservations[request]:
            if reservation.herald_time is None and (
                request.is_direct or not self._network.can_expire
            ):
                reservation.herald_time = reservation.analyzer.free_time = time

    def report_expiry(self, request, now):
        """Recall the analyzer of a direct request."""
        for reservation in self.reservations[request]:
            if reservation.expiry_time == math.inf:
                self._log.count("recall")
                reservation.expiry_time, reservation.attempt_time = now, math.inf
                reservation.is_recalled = True

    def report_consumption(self, request, now):
        for reservation in self.reservations[request]:
            if reservation.herald_time is None:
                reservation.herald_time = reservation.analyzer.free_time = now
            reservation.is_consumed = True
