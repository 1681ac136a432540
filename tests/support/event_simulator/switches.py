"""The section "Switches": which analyzer each request gets, and when it may use it."""

import collections
import math


class Analyzer:
    """`users` are its `Reservation`s in order. It is free from `free_time`, infinite if unknown.

    `link` is that of its last reservation. It serves `configured_link` from `configured_time` on.
    """

    def __init__(self, switch, reconfiguration_time):
        self.switch, self.users, self.free_time, self.link = switch, [], 0, None
        self._reconfiguration_time = reconfiguration_time
        self.configured_link, self.configured_time = None, 0

    def configure_link(self, link, now, log):
        """Return from when `link` may attempt."""
        is_needed = link != self.configured_link
        log.count(
            "reconfiguration" if is_needed else "configured analyzer", self._reconfiguration_time
        )
        if is_needed:
            self.configured_link, self.configured_time = link, now + self._reconfiguration_time
        return max(now, self.configured_time)


class Reservation:
    """One analyzer of a request.

    Attributes:
        attempt_time: from when the request may attempt, or infinite if that is not known.
        recall_time, expiry_time: of the request's first pair, once it recalls the analyzer.
    """

    def __init__(self, switch, link, share, is_shared, is_direct):
        self.switch, self.link, self.share, self.is_shared = switch, link, share, is_shared
        self.is_direct = is_direct
        self.analyzer = self.candidates = self.herald_time = None
        self.attempt_time = self.recall_time = self.expiry_time = math.inf
        self.is_consumed = self.is_interrupted = False

    def list_earlier_users(self):
        return self.analyzer.users[: self.analyzer.users.index(self)]

    def is_analyzer_recalled(self):
        """Return whether an earlier request has recalled it since the analyzer's last herald."""
        users = self.list_earlier_users()
        herald_time = self.herald_time
        if herald_time is None:
            herald_time = users[-1].herald_time if users else 0
        return any(herald_time <= user.recall_time < math.inf for user in users)

    def have_earlier_users_ended(self, now):
        return all(
            user.is_consumed and (user.recall_time == math.inf or user.attempt_time <= now)
            for user in self.list_earlier_users()
        )


class Switches:
    """The analyzers of one shot. Call `advance` for each unconsumed request, in order."""

    def __init__(self, requests, network, policy, log):
        self._network, self._log = network, log
        self._analyzers = [
            [Analyzer(switch, network.reconfiguration_times[switch]) for _ in range(count)]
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
        self._blocked_switches, self._recalls = set(), []

    def start_pass(self, now):
        self._blocked_switches.clear()
        self._advance_recalls(now)

    def find_next_time(self, now):
        """Return when the next recall has its analyzer configured."""
        times = (reservation.attempt_time for reservation in self._recalls)
        return min((time for time in times if time > now), default=math.inf)

    def _advance_recalls(self, now):
        """Serve the recalls of each analyzer in order, even those whose pairs are consumed."""
        for user in sorted(self._recalls, key=lambda user: user.analyzer.users.index(user)):
            if user.attempt_time == math.inf and user.have_earlier_users_ended(now):
                self._configure_analyzer(user, now)
                user.attempt_time = max(user.attempt_time, user.expiry_time)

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
        analyzer.free_time = math.inf
        analyzer.link = None if reservation.is_shared else reservation.link
        analyzer.users.append(reservation)

    def _configure_analyzer(self, reservation, now):
        analyzer = reservation.analyzer
        reservation.attempt_time = analyzer.configure_link(reservation.link, now, self._log)
        if reservation.is_shared:
            analyzer.configured_link = None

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
                is_held = self._network.can_expire and not reservation.have_earlier_users_ended(now)
                if not is_held:
                    self._configure_analyzer(reservation, now)
        return max((reservation.attempt_time for reservation in reservations), default=now)

    def _advance_direct_request(self, reservation, now):
        """Apply rules 2 and 3 before the first herald."""
        if reservation.herald_time is not None:
            return
        if not reservation.is_interrupted and reservation.is_analyzer_recalled():
            self._log.count("request interrupted by a recall")
            reservation.is_interrupted, reservation.attempt_time = True, math.inf
        is_available = not reservation.is_interrupted or reservation.have_earlier_users_ended(now)
        if reservation.attempt_time == math.inf and is_available:
            self._configure_analyzer(reservation, now)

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

    def report_storage(self, request, now, expiry_time):
        """Recall the analyzer of a direct request if that is due. Return when it will be."""
        for reservation in self.reservations[request]:
            if reservation.recall_time < math.inf:
                break
            if (due_time := expiry_time - self._recall_times[reservation.switch]) > now:
                return due_time
            self._log.count("recall")
            reservation.recall_time, reservation.expiry_time = now, expiry_time
            reservation.attempt_time = math.inf
            self._recalls.append(reservation)
            if reservation.is_analyzer_recalled():
                self._log.count("second recall of an analyzer")
            else:
                reservation.analyzer.configure_link(reservation.link, now, self._log)
            self._advance_recalls(now)
        return math.inf

    def report_consumption(self, request, now):
        for reservation in self.reservations[request]:
            if reservation.herald_time is None:
                reservation.herald_time = reservation.analyzer.free_time = now
            reservation.is_consumed = True
        self._advance_recalls(now)
