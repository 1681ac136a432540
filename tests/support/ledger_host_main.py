"""A process that runs one `LedgerHost`, with methods through which a test acts as its agent."""

import asyncio
import json
import logging
import signal
import sys
from pathlib import Path
from types import NoneType

import msgspec
import uvloop

from qpunet.control.ledger.entries import Entry, Outcome
from qpunet.control.ledger.model import Position
from qpunet.control.replication.etcd.binary import find_etcd
from qpunet.control.replication.host import HostStatus, LedgerHost
from qpunet.control.replication.storage import StorageSettings
from qpunet.support.network.identity import load_identity
from qpunet.support.network.members import Member
from qpunet.support.network.methods import Method


class View(msgspec.Struct):
    """What a host shows after `synchronize`."""

    position: Position
    committed_shots: dict[str, int]
    members: dict[str, Member]
    certificate_count: int
    client_position: Position


GET_STATUS = Method("test.get_status", NoneType, HostStatus)
APPEND = Method("test.append", tuple[Entry, list[bytes], float], Outcome)
READ = Method("test.read", tuple[Position | None, float, int | None], View)
GET_BLOB = Method("test.get_blob", str, bytes)
GET_SENT_BYTES = Method("test.get_sent_bytes", NoneType, dict[str, int])


async def run_host(data_directory, name, settings, services):
    host = LedgerHost(load_identity(data_directory, name), find_etcd(), settings)

    async def get_status(_):
        return host.get_status()

    async def get_sent_bytes(_):
        return dict(host.sent_bytes)

    async def read(arguments):
        position = await host.synchronize(*arguments)
        shots = {sweep.name: sweep.committed_shots for sweep in host.state.list_sweeps()}
        state = host.state
        return View(
            position, shots, state.members, len(state.certificates.rows), state.client_position
        )

    host.register(GET_STATUS, get_status)
    host.register(APPEND, lambda arguments: host.append(*arguments))
    host.register(READ, read)
    host.register(GET_BLOB, host.get_blob)
    host.register(GET_SENT_BYTES, get_sent_bytes)
    stopped = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stopped.set)
    await host.start()
    tasks = [asyncio.create_task(serve(host)) for serve in services]
    await stopped.wait()
    for task in tasks:
        task.cancel()
    await host.stop()


def main(*services):
    """Run the host that the command line names, and pass it to each of `services`."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    settings = StorageSettings(**json.loads(sys.argv[3]))
    uvloop.run(run_host(Path(sys.argv[1]), sys.argv[2], settings, services))


if __name__ == "__main__":
    main()
