"""Starts a new epoch: a quorum of hosts fences all earlier ones, and bootstraps an empty etcd."""

import logging

from qpunet.control.replication.protocol import messages
from qpunet.control.replication.protocol.etcd_layout import (
    get_etcd_size,
    get_peer_url,
    list_etcd_candidates,
)
from qpunet.control.replication.protocol.host_state import HostState
from qpunet.control.replication.protocol.messages import (
    LEADER_TIMEOUT_S,
    POLL_TIMEOUT_S,
    RECOVERY_EPOCH_GAP,
    PromiseRequest,
    ReplicaReport,
    StartEtcdRequest,
)
from qpunet.control.replication.protocol.poll import Poll, create_poll
from qpunet.support.errors import UnavailableError
from qpunet.support.network.members import Member

_PROMISE_TIMEOUT_S = 2 * LEADER_TIMEOUT_S
"""Of one call. It is below the time for which the other hosts wait for a silent coordinator."""

_MAX_SYNC_TIME_S = 30.0

_logger = logging.getLogger(__name__)


class EpochCoordinator:
    """One attempt to start an epoch above the highest one in `poll`.

    An epoch that only `cluster recover` permits may lack records of the absent hosts, and must win
    when those return. So it skips more epochs than they can have counted. The clock only orders it
    after an earlier recovery that none of the present hosts knows of.

    Args:
        recovery_time: the Unix time in seconds, if the operator has forced a recovery.
    """

    def __init__(
        self, host: HostState, poll: Poll, last_failure: str | None, recovery_time: float | None
    ) -> None:
        highest_epoch = max(report.promised_epoch for report in poll.reports.values())
        self.epoch, self._is_forced = highest_epoch + 1, False
        if recovery_time is not None and poll.find_issue(is_forced=False):
            self.epoch = max(highest_epoch + RECOVERY_EPOCH_GAP, int(recovery_time * 1e6))
            self._is_forced = True
        self._is_retry = highest_epoch > poll.best.head.position.epoch
        self._host = host
        self._runner = host.runner
        self._members = poll.members
        self._peers = [report.member for report in poll.reports.values()]
        etcd_failures = (report.etcd.failure for report in poll.reports.values())
        failure = next(filter(None, etcd_failures), last_failure)
        self._request = PromiseRequest(self.epoch, host.member, host.create_token(), failure)

    async def _call_peers(self, timeout: float) -> dict[str, messages.PromiseResponse]:
        return await self._runner.call_all(self._peers, messages.PROMISE, self._request, timeout)

    async def _request_promises(self, timeout: float) -> dict[str, ReplicaReport]:
        responses = await self._call_peers(timeout)
        return {name: response.report for name, response in responses.items() if response.report}

    async def _wait_for_promises(self) -> dict[str, ReplicaReport]:
        """Wait for slow disks only while the others are too few. Each call renews the promises."""
        deadline = self._runner.now + _MAX_SYNC_TIME_S
        while True:
            responses = await self._call_peers(_PROMISE_TIMEOUT_S)
            reports = {name: r.report for name, r in responses.items() if r.report}
            is_sufficient = self._host.member.name in reports and not Poll(
                reports, self._members
            ).find_issue(self._is_forced)
            if is_sufficient or len(reports) == len(responses) or self._runner.now > deadline:
                return reports
            self._host.require_usable_disk(reports)

    async def collect_promises(self) -> Poll:
        """Return the hosts that refuse all earlier epochs, with their final positions.

        The second round drops a host that restarted, and perhaps forgot, after the first one.
        """
        _logger.info("starting epoch %d", self.epoch)
        first = await self._wait_for_promises()
        self._peers = [report.member for report in first.values()]
        second = await self._request_promises(LEADER_TIMEOUT_S)
        reports = {n: r for n, r in second.items() if r.incarnation == first[n].incarnation}
        if self._host.member.name not in reports:
            raise UnavailableError(f"this host could not promise epoch {self.epoch}")
        promises = await create_poll(self._host, reports)
        if issue := promises.find_issue(self._is_forced):
            raise UnavailableError(f"too few hosts promised epoch {self.epoch}: {issue.reason}")
        return promises

    async def renew_promises(self) -> None:
        """Keep the hosts from starting yet another epoch, until this host's own disk stalls."""
        while True:
            await self._runner.sleep(LEADER_TIMEOUT_S)
            self._host.require_usable_disk(await self._request_promises(POLL_TIMEOUT_S))

    async def bootstrap_etcd(self, promises: Poll) -> list[Member]:
        """Start the epoch's etcd, and return its hosts.

        No report shows that a running member cannot be reached. So after an epoch without a
        record, each one tries other hosts. If a majority works, over half of the choices do.
        """
        seed = self.epoch if self._is_retry else None
        hosts = list_etcd_candidates(promises.members, promises.reports.values(), seed)
        hosts = hosts[: get_etcd_size(promises.members)]
        peer_urls = {host.member.name: get_peer_url(host.member) for host in hosts}
        # The first member to start usually leads etcd, and another host may have the fault.
        hosts.sort(key=lambda host: host.member.name != self._host.member.name)
        errors = []
        # One at a time: a member waits over 1 s for each peer that listens but is still starting.
        for host in hosts:
            request = StartEtcdRequest(self.epoch, host.etcd.start_token, peer_urls, True)
            try:
                await self._runner.call(
                    host.member, messages.START_ETCD, request, 2 * LEADER_TIMEOUT_S
                )
            except UnavailableError as error:
                errors.append(error)
        if len(errors) > len(hosts) // 2:
            await self._runner.sleep(LEADER_TIMEOUT_S)  # Limits the epoch rate if etcd is broken.
            raise errors[0]
        return [host.member for host in hosts]
