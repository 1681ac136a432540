"""A cluster of `ledger_host_main` processes, with real disks, sockets and etcd."""

import asyncio
import functools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil

from qpunet.control.replication.etcd.binary import find_etcd
from qpunet.control.replication.high_water_mark import get_mark_path
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.errors import UnavailableError
from qpunet.support.network.rpc import RpcEndpoint
from qpunet.support.processes.linux import exit_with_parent
from tests.support import ledger_host_main as methods
from tests.support.ledger_entries import BATCH_SIZE, create_plan, create_sweep, get_key

TIMEOUT_S = 90.0


def run_async(test):
    """Turn a coroutine function into an ordinary test function."""

    @functools.wraps(test)
    def run_test(*arguments, **options):
        asyncio.run(test(*arguments, **options))

    return run_test


async def wait_until(get_value, timeout=TIMEOUT_S):
    """Return the first true result of `get_value`, a function or a coroutine function."""
    deadline = time.monotonic() + timeout
    last_error = None
    while time.monotonic() < deadline:
        try:
            value = get_value()
            if value := await value if asyncio.iscoroutine(value) else value:
                return value
        except UnavailableError as error:
            last_error = error
        await asyncio.sleep(0.05)
    raise AssertionError(f"the condition did not hold within {timeout} s; last error: {last_error}")


class LedgerCluster:
    """Hosts are named by their indices. Each one logs to `host-<index>.log`."""

    circuit = b"H 0"
    main_module = methods.__name__

    def __init__(self, directory, host_count, **settings):
        find_etcd()
        self.directory = directory
        self.settings = settings
        self.identities = create_local_hosts(directory, host_count)
        self.processes = {}
        self._endpoints = {}

    async def __aenter__(self):
        self.start(*range(len(self.identities)))
        try:
            await self.wait_until_ready()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_):
        self.kill(*self.processes)
        await self.close_endpoints()

    async def close_endpoints(self):
        """Make later calls load the hosts' certificates again."""
        while self._endpoints:
            await self._endpoints.popitem()[1].close()

    def add_hosts(self, count):
        first_index = len(self.identities)
        self.identities = create_local_hosts(self.directory, first_index + count)
        self.start(*range(first_index, first_index + count))

    def start(self, *indices, **settings):
        for index in indices:
            host = self.identities[index]
            arguments = [host.data_directory, host.name, json.dumps(self.settings | settings)]
            with (self.directory / f"host-{index}.log").open("ab") as log_file:
                self.processes[index] = subprocess.Popen(
                    [sys.executable, "-m", self.main_module, *arguments],
                    cwd=Path(__file__).parents[2],
                    stderr=log_file,
                    preexec_fn=functools.partial(exit_with_parent, os.getpid()),
                )

    def send_signal(self, number, *indices):
        """Signal hosts together with their etcd processes."""
        for index in indices:
            with suppress(psutil.NoSuchProcess):
                agent = psutil.Process(self.processes[index].pid)
                for process in [agent, *agent.children()]:
                    process.send_signal(number)

    def kill(self, *indices):
        self.send_signal(signal.SIGKILL, *indices)
        for index in indices:
            self.processes.pop(index).wait()

    def reboot(self, *indices):
        """Make stopped hosts forget what their machines keep in memory."""
        for index in indices:
            get_mark_path(self.identities[index]).unlink(missing_ok=True)

    def wipe(self, *indices):
        for index in indices:
            shutil.rmtree(self.identities[index].state_directory)

    def save_disk(self, index):
        """Copy a running host's ledger as of one instant, for `roll_back`."""
        target = self.directory / f"saved-{index}"
        self.send_signal(signal.SIGSTOP, index)
        shutil.copytree(self.identities[index].ledger_directory, target)
        self.send_signal(signal.SIGCONT, index)

    def roll_back(self, index):
        self.wipe(index)
        shutil.copytree(self.directory / f"saved-{index}", self.identities[index].ledger_directory)

    def save_machine(self, index):
        """Like `save_disk`, but with the host's identity, for `roll_back_machine`."""
        target = self.directory / f"saved-identity-{index}"
        self.send_signal(signal.SIGSTOP, index)
        shutil.copytree(self.identities[index].identity_directory, target)
        self.save_disk(index)

    def roll_back_machine(self, index):
        self.roll_back(index)
        identity_directory = self.identities[index].identity_directory
        shutil.rmtree(identity_directory)
        shutil.copytree(self.directory / f"saved-identity-{index}", identity_directory)

    async def call(self, index, method, request=None, timeout=TIMEOUT_S):
        """Call a host with its own certificate, because another host's may be revoked."""
        identity = self.identities[index]
        if identity not in self._endpoints:
            self._endpoints[identity] = RpcEndpoint(identity)
        return await self._endpoints[identity].call(identity.member, method, request, timeout)

    async def get_status(self, index):
        return await self.call(index, methods.GET_STATUS, timeout=5)

    async def append(self, index, entry, blobs=(), timeout=TIMEOUT_S):
        return await self.call(index, methods.APPEND, (entry, list(blobs), timeout), timeout + 1)

    async def read(self, index, timeout=TIMEOUT_S, minimum=None, since=None):
        return await self.call(index, methods.READ, (minimum, timeout, since), timeout + 1)

    async def start_configuration(self, shots=10**9):
        """Commit a sweep with a circuit blob and a plan with a decoder blob, and return the key."""
        sweep = create_sweep("main", shots=shots, circuit=self.circuit)
        await self.append(0, sweep, [self.circuit])
        await self.append(0, create_plan(get_key(sweep), decoder=b"model"), [b"model"])
        return get_key(sweep)

    async def count_batches(self, index):
        """Return the number of committed batches of `start_configuration`, as one host reads it."""
        return (await self.read(index)).committed_shots["main"] / BATCH_SIZE

    async def get_sent_bytes(self, index):
        return await self.call(index, methods.GET_SENT_BYTES)

    async def get_blob(self, index, digest):
        return await self.call(index, methods.GET_BLOB, digest)

    async def wait_for_status(self, index, predicate):
        async def get_matching_status():
            status = await self.get_status(index)
            return predicate(status) and status

        return await wait_until(get_matching_status)

    async def wait_until_ready(self, *indices):
        for index in indices or self.processes:
            await self.wait_for_status(index, lambda status: status.is_ready)

    async def find_leader(self, index=None):
        index = next(iter(self.processes)) if index is None else index
        status = await self.wait_for_status(index, lambda status: status.is_ready)
        return int(status.leader_name.removeprefix("host-"))

    async def wait_for_etcd_pids(self, member_count, excluded_pids=()):
        """Return etcd's process IDs by host, once `member_count` hosts run one."""

        async def get_pids():
            pids = {index: (await self.get_status(index)).etcd_pid for index in self.processes}
            pids = {index: pid for index, pid in pids.items() if pid not in (None, *excluded_pids)}
            return len(pids) == member_count and pids

        return await wait_until(get_pids)
