"""Starts a new epoch: a quorum of hosts fences all earlier ones, and founds an empty etcd."""

import asyncio
import logging
import secrets

from qpunet.ledger.errors import UnavailableError
from qpunet.ledger.model import Member
from qpunet.network.transfer import TRANSFER_TIMEOUT_S
from qpunet.replication import messages
from qpunet.replication.etcd.maintenance import get_etcd_size, list_etcd_candidates
from qpunet.replication.etcd.member import get_peer_url
from qpunet.replication.generations import choose_next_epoch
from qpunet.replication.messages import (
    LEADER_TIMEOUT_S,
    POLL_TIMEOUT_S,
    PromiseRequest,
    Report,
    StartEtcdRequest,
)
from qpunet.replication.participant import Participant
from qpunet.replication.poll import Poll, create_poll

_logger = logging.getLogger(__name__)


class EpochCoordinator:
    """One attempt to start an epoch above the highest one in `poll`."""

    def __init__(self, participant: Participant, poll: Poll, last_failure: str | None) -> None:
        highest_epoch = max(report.promised_epoch for report in poll.reports.values())
        self.epoch = choose_next_epoch(poll.members, highest_epoch)
        self._participant = participant
        self._peers = [report.member for report in poll.reports.values()]
        etcd_failures = (report.etcd.failure for report in poll.reports.values())
        failure = next(filter(None, etcd_failures), last_failure)
        self._request = PromiseRequest(
            self.epoch, participant.member, secrets.token_hex(8), failure
        )

    async def _request_promises(self, timeout: float) -> dict[str, Report]:
        rpc = self._participant.rpc
        return await rpc.call_all(self._peers, messages.PROMISE, self._request, timeout)

    async def collect_promises(self, is_forced: bool) -> Poll:
        """Return the hosts that refuse all earlier epochs, with their final positions.

        The second round drops a host that restarted, and perhaps forgot, after the first one.
        """
        _logger.info("starting epoch %d", self.epoch)
        first = await self._request_promises(TRANSFER_TIMEOUT_S)
        self._peers = [report.member for report in first.values()]
        second = await self._request_promises(LEADER_TIMEOUT_S)
        reports = {n: r for n, r in second.items() if r.incarnation == first[n].incarnation}
        if self._participant.member.name not in reports:
            raise UnavailableError(f"this host could not promise epoch {self.epoch}")
        promises = await create_poll(self._participant, reports)
        if obstacle := promises.find_obstacle(is_forced):
            raise UnavailableError(f"too few hosts promised epoch {self.epoch}: {obstacle}")
        return promises

    async def renew_promises(self) -> None:
        """Keep the hosts from starting yet another epoch, until cancelled."""
        while True:
            await asyncio.sleep(LEADER_TIMEOUT_S)
            await self._request_promises(POLL_TIMEOUT_S)

    async def found_etcd(self, promises: Poll) -> list[Member]:
        """Start the epoch's etcd, and return its hosts."""
        hosts = list_etcd_candidates(promises.members, promises.reports.values())
        hosts = hosts[: get_etcd_size(promises.members)]
        peer_urls = {host.member.name: get_peer_url(host.member) for host in hosts}
        rpc = self._participant.rpc
        errors = []
        # One at a time: a member waits over 1 s for each peer that listens but is still starting.
        for host in hosts:
            request = StartEtcdRequest(self.epoch, host.etcd.start_token, peer_urls, True)
            try:
                await rpc.call(host.member, messages.START_ETCD, request, 2 * LEADER_TIMEOUT_S)
            except UnavailableError as error:
                errors.append(error)
        if len(errors) > len(hosts) // 2:
            await asyncio.sleep(LEADER_TIMEOUT_S)  # Limits the rate of epochs if etcd cannot run.
            raise errors[0]
        return [host.member for host in hosts]
