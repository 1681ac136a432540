"""The etcd process of one host.

A member that restarts on an old or empty disk can vote and lose acknowledged writes, and etcd
cannot detect that. So no member ever restarts: each process starts with an empty directory and a
new member ID, and the hosts' replicas are the durable copy. For the same reason etcd need not sync.
"""

import asyncio
import logging
import os
import resource
import secrets
import shutil
import signal
import subprocess
import time
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from yarl import URL

from qpunet.control.replication.etcd.binary import (
    ETCD_ENVIRONMENT,
    find_etcd,
    find_etcd_error,
    read_etcd_version,
)
from qpunet.control.replication.etcd.client import EtcdClient
from qpunet.control.replication.protocol.etcd_layout import get_client_url, get_peer_url
from qpunet.control.replication.protocol.messages import EtcdReport, StartEtcdRequest
from qpunet.support.errors import QpunetError, UnavailableError
from qpunet.support.network.identity import HostIdentity
from qpunet.support.paths import create_directory
from qpunet.support.processes.linux import exit_with_parent
from qpunet.support.resource_limits import append_limits, get_limit

_SERVING_TIMEOUT_S = 1.0
_TRANSFER_TIMEOUT_S = 0.15
_POLL_INTERVAL_S = 0.02
_STARTUP_PERIOD_S = 3.0
_FAILURE_RETENTION_S = 30.0
"""Two failures within this time are reported. One alone may be due to another host's fault."""

_MIN_FREE_BYTES = 66_000_000
"""A start fails unless etcd can preallocate a write-ahead log of 64 MB."""

_MAX_QUOTA_BYTES = 2_000_000_000
_QUOTA_FRACTION = 0.1
"""Of the limit on the address space."""

_logger = logging.getLogger(__name__)


def _get_quota_bytes() -> int:
    """etcd maps a little more than its quota, but 10 GiB for the default quota of 2 GiB."""
    return int(min(_MAX_QUOTA_BYTES, _QUOTA_FRACTION * get_limit(resource.RLIMIT_AS)))


async def _move_leader(client: EtcdClient) -> None:
    """A member that does not lead refuses the request."""
    reply = await client.call_once("cluster/member/list", {})
    for member in reply["members"]:
        if member["ID"] != reply["header"]["member_id"] and not member.get("isLearner"):
            await client.call_once("maintenance/transfer-leadership", {"targetID": member["ID"]})
            return


class EtcdMember:
    """Runs at most one etcd process, which ends with this process."""

    def __init__(self, identity: HostIdentity, program: Path) -> None:
        self._identity = identity
        self._program = program
        self._directory = identity.state_directory / "etcd"
        self._process: subprocess.Popen[bytes] | None = None
        self._epoch = 0
        self._start_token = secrets.token_hex(8)
        self._lock = asyncio.Lock()
        self._log_file = self._directory.with_suffix(".log")
        self._minor_version = 0
        self._start_time: float | None = None
        """Of the process, until its start has succeeded or failed."""
        self._failure = f"etcd was killed on host {identity.name}"
        self._failure_times = deque[float](maxlen=2)

    @property
    def pid(self) -> int | None:
        """The ID of the running process."""
        return self._process.pid if self._process and self._process.poll() is None else None

    def get_report(self) -> EtcdReport:
        """Return what other hosts need to know."""
        self._check_start()
        oldest_time = time.monotonic() - _FAILURE_RETENTION_S
        is_failing = sum(failed_at > oldest_time for failed_at in self._failure_times) > 1
        epoch, failure = self._epoch if self.pid else None, self._failure if is_failing else None
        return EtcdReport(epoch, self._start_token, self._minor_version, failure)

    def _build_command(self, request: StartEtcdRequest) -> list[str]:
        member, credentials = self._identity.member, self._identity.credentials
        options: dict[str, object] = {
            "name": member.name,
            "data-dir": self._directory,
            "listen-client-urls": get_client_url(member),
            "advertise-client-urls": get_client_url(member),
            "listen-peer-urls": get_peer_url(member),
            "initial-advertise-peer-urls": get_peer_url(member),
            "initial-cluster": ",".join(map("=".join, request.peer_urls.items())),
            "initial-cluster-state": "new" if request.is_initial_member else "existing",
            "initial-cluster-token": f"qpunet-epoch-{request.epoch}",
            "unsafe-no-fsync": "true",
            "pre-vote": "true",
            "heartbeat-interval": 60,
            "election-timeout": 600,
            # The strict check refuses to replace a member while any other one is down.
            "strict-reconfig-check": "false",
            "auto-compaction-mode": "periodic",
            "auto-compaction-retention": "5s",
            "snapshot-count": 2000,
            "max-wals": 2,
            "max-snapshots": 2,
            "quota-backend-bytes": _get_quota_bytes(),
            "logger": "zap",
            "log-level": "error",
        }
        # The check requires a peer's source address to be in its certificate, but etcd does not
        # bind that address, and a machine may have several. The certificate authority still counts.
        stability = "" if self._minor_version >= 6 else "experimental-"
        options[f"{stability}peer-skip-client-san-verification"] = "true"
        for prefix in ("", "peer-"):
            options[f"{prefix}client-cert-auth"] = "true"
            options[f"{prefix}trusted-ca-file"] = credentials.ca_path
            options[f"{prefix}cert-file"] = credentials.certificate_path
            options[f"{prefix}key-file"] = credentials.key_path
        if credentials.crl_path.exists():  # etcd reads it for each connection, and needs it.
            options["client-crl-file"] = options["peer-crl-file"] = credentials.crl_path
        return [str(self._program), *(f"--{name}={value}" for name, value in options.items())]

    async def start(
        self,
        request: StartEtcdRequest,
        provide_space: Callable[[int], Awaitable[None]] | None = None,
    ) -> None:
        """Replace any running process with an empty member.

        Args:
            provide_space: gets the bytes that must be free, once the former files are deleted.
        """
        async with self._lock:
            if request.start_token != self._start_token:
                raise UnavailableError("the request to start etcd is out of date")
            self._start_token = secrets.token_hex(8)
            await self._kill()
            if provide_space:
                await provide_space(_MIN_FREE_BYTES)
            try:
                await self._spawn(request)
            except (OSError, QpunetError) as error:
                raise UnavailableError(self._record_failure(str(error))) from error
            self._epoch, self._start_time = request.epoch, time.monotonic()
            _logger.info("started etcd for epoch %d with pid %s", request.epoch, self.pid)
            await self._wait_until_serving()

    async def _spawn(self, request: StartEtcdRequest) -> None:
        if not self._program.exists():
            self._program = await asyncio.to_thread(find_etcd)
        _, self._minor_version, _ = await asyncio.to_thread(read_etcd_version, self._program)
        create_directory(self._directory, 0o700)  # A sync could stall.
        with self._log_file.open("wb") as log_file:
            self._process = subprocess.Popen(
                self._build_command(request),
                env=ETCD_ENVIRONMENT,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
                preexec_fn=partial(exit_with_parent, os.getpid()),
            )

    def _record_failure(self, cause: str) -> str:
        self._failure_times.append(time.monotonic())
        self._failure = f"etcd cannot run on host {self._identity.name}: {cause}"
        _logger.warning("%s", self._failure)
        return self._failure

    def _check_start(self) -> None:
        """Decide whether the last start has succeeded or failed. A killed process did neither."""
        if self._start_time is None or self._process is None:
            return
        if time.monotonic() > self._start_time + _STARTUP_PERIOD_S and self.pid:
            self._start_time = None
            self._failure_times.clear()
        elif (exit_code := self._process.poll()) not in (None, -signal.SIGKILL, -signal.SIGTERM):
            self._start_time = None
            cause = f"exit code {exit_code}"
            with suppress(OSError):
                cause = find_etcd_error(self._log_file.read_text(errors="replace")) or cause
            self._record_failure(append_limits(f"version 3.{self._minor_version}: {cause}"))

    async def _wait_until_serving(self) -> None:
        """Wait briefly until the process completes a TLS handshake on its peer port."""
        url = URL(get_peer_url(self._identity.member))
        context = self._identity.credentials.create_context(is_server=False)
        with suppress(TimeoutError):
            async with asyncio.timeout(_SERVING_TIMEOUT_S):
                while self.pid:
                    await asyncio.sleep(_POLL_INTERVAL_S)
                    with suppress(OSError):
                        _, writer = await asyncio.open_connection(url.host, url.port, ssl=context)
                        writer.transport.abort()
                        return
        if not self.pid:
            self._check_start()
            raise UnavailableError(self._failure)

    async def end_process(self) -> None:
        """End the process, but keep its files, whose space the next start can then use."""
        if process := self._process:
            process.kill()
            await asyncio.to_thread(process.wait)
            self._process = None

    async def _kill(self) -> None:
        await self.end_process()
        await asyncio.to_thread(shutil.rmtree, self._directory, ignore_errors=True)

    async def transfer_leadership(self) -> None:
        """If this member leads etcd, name a successor, which spares the others an election."""
        if not self.pid:
            return
        url = get_client_url(self._identity.member)
        with suppress(UnavailableError, OSError):
            context = self._identity.credentials.create_context(is_server=False)
            client = EtcdClient(lambda: [url], context, _TRANSFER_TIMEOUT_S)
            try:
                await asyncio.wait_for(_move_leader(client), _TRANSFER_TIMEOUT_S)
            finally:
                await client.close()

    async def stop(self, below_epoch: int | None = None) -> None:
        """End the process and delete its data; with `below_epoch`, only for an earlier epoch."""
        async with self._lock:
            if below_epoch is None or (self._process and self._epoch < below_epoch):
                await self._kill()
