"""What a worker's end of a session sends, on real sockets."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace

import msgspec
import pytest

from qpunet.compute.worker import connection, protocol
from qpunet.compute.worker.connection import HostConnector, RemoteChannel
from qpunet.spec.plans import ConfigurationKey
from qpunet.support.errors import UnavailableError
from qpunet.support.leases.orders import CancelLease
from qpunet.support.leases.reports import LeaseEnded, Progress, Report, SearchFinished
from qpunet.support.network.streams import MessageStream
from tests.support.ledger_cluster import run_async

KEY = ConfigurationKey("sweep", 0)
REPORTS = msgspec.msgpack.Decoder(list[Report])


@contextlib.asynccontextmanager
async def open_channel(has_host_failed=False):
    """Yield a channel, and the host's end of its messages."""
    sockets = *socket.socketpair(), *socket.socketpair()
    streams = [MessageStream(*await asyncio.open_connection(sock=x)) for x in sockets]
    channel = RemoteChannel(streams[0], streams[2], lambda: asyncio.sleep(0, has_host_failed))
    try:
        yield channel, streams[1]
    finally:
        channel.close()
        for stream in streams:
            stream.close()


@run_async
async def test_a_busy_host_gets_only_the_latest_progress_and_before_the_lease_ends():
    async with open_channel() as (channel, host):
        for interval_s, expected in [
            (1e12, [Progress(1, KEY, 2.0)]),
            (0.0, [Progress(2, KEY, 3.0)]),
        ]:
            host.send(interval_s)
            host.send([CancelLease(0)])
            assert await channel.receive_orders() == [CancelLease(0)]
            progress = [Progress(1, KEY, 1.0), Progress(2, KEY, 3.0), Progress(1, KEY, 2.0)]
            channel.send_reports([*(progress if interval_s else ()), LeaseEnded(1)])
            assert await host.receive(REPORTS) == [*expected, LeaseEnded(1)]


@run_async
async def test_a_busy_leader_must_accept_only_after_each_other_host_has_failed_twice(monkeypatch):
    attempts = []

    async def open_session(endpoint, request, header):
        attempts.append(endpoint)
        if endpoint != "leader":
            raise TimeoutError
        if protocol.ALTERNATIVES_HEADER in header:
            raise UnavailableError("it leads")

    file = SimpleNamespace(endpoints=["a", "b", "leader"], worker_token="", ca_certificate=None)
    monkeypatch.setattr(connector := HostConnector(file), "_open_session", open_session)
    monkeypatch.setattr(connection, "_MIN_BACKOFF_S", 0)
    await connector.open_session(None)
    assert attempts[-1] == "leader" and {attempts.count("a"), attempts.count("b")} <= {2, 3}


@run_async
async def test_reports_that_exceed_a_message_together_are_split(monkeypatch):
    monkeypatch.setattr(protocol, "MAX_MESSAGE_BYTES", 2500)
    reports, received = [SearchFinished(index, bytes(1000)) for index in range(5)], []
    async with open_channel() as (channel, host):
        channel.send_reports(reports)
        while len(received) < len(reports):
            message = await host.receive(REPORTS)
            assert len(message) <= 2
            received += message
    assert received == reports


@pytest.mark.parametrize("interval_s", [0.0, 1000.0])
@run_async
async def test_a_worker_tolerates_more_silence_of_a_host_with_many_workers(monkeypatch, interval_s):
    monkeypatch.setattr(connection, "_MAX_SILENCE_S", 0.5)
    async with open_channel(has_host_failed=True) as (channel, host):
        host.send(interval_s)
        receiver = asyncio.create_task(channel.receive_orders())
        await asyncio.wait([receiver], timeout=2 if interval_s else 60)
        has_left = not receiver.cancel() and isinstance(receiver.exception(), UnavailableError)
    assert has_left == (interval_s == 0)
