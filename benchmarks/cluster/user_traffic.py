"""The users of `many_workers`: they keep a backlog, read it, and submit single configurations.

Arrivals are Poisson, and user i has weight 1 / i. A read's latency runs from its scheduled time to
its last byte.
"""

import asyncio
import contextlib
import dataclasses
import random
import ssl
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor
from typing import Any, NoReturn

import aiohttp
import msgspec
from prometheus_client.parser import text_string_to_metric_families

from qpunet import Client, Sweep
from qpunet.operations.client_file import POSITION_HEADER, ClientSettings
from qpunet.support.errors import UnavailableError
from qpunet.support.network.concurrency import TaskSet

SWEEP_SIZE = 300
_FIDELITIES = 0.95, 0.96, 0.97, 0.98, 0.99
_READS_PER_S, _RESULTS_FRACTION, _JOBS_PER_S = 20, 0.15, 0.2
_POLL_INTERVAL_S, _REFILL_INTERVAL_S = 0.2, 2.0
_TIMEOUT_S = 30


def create_sweep(configuration_count: int) -> Sweep:
    """Return reference configurations in families of ten, each with a search that is new."""
    axes = {
        "circuit.generator": [f"surface_code:rotated_memory_{basis}" for basis in "xz"],
        "link.success_probability": [
            random.uniform(0.049, 0.051) for _ in range(max(configuration_count // 10, 1))
        ],
        "link.fidelity": _FIDELITIES,
    }
    return Sweep(
        circuit={"distance": 31, "rounds": 54, "noise": 0.001},
        network={"qpu_count": 52},
        qpu={"t2": "60 s"},
        shots=1_000_000,
        sweep={name: list(values[:configuration_count]) for name, values in axes.items()},
    )


def submit_sweep(settings: ClientSettings, configuration_count: int) -> tuple[str, float]:
    """Return the ID of a new sweep, and the seconds that its submission took."""
    sweep = create_sweep(configuration_count)
    with Client(settings) as client:
        started_at = time.monotonic()
        return client.submit(sweep), time.monotonic() - started_at


class Traffic:
    """`pool` has the processes that submit. The caller resets the attributes for each period.

    Attributes:
        latencies: in seconds, by kind. A failed request counts under `failed`.
        commits: when a host first showed more committed shots, and their total then.
        epochs: those of the replies. Each election starts one.
        endpoints: the hosts that get requests.
    """

    def __init__(self, users: dict[str, ClientSettings], pool: Executor) -> None:
        self.latencies = defaultdict[str, list[float]](list)
        self.commits = [(time.monotonic(), 0)]
        self.epochs: set[str] = set()
        self.state_counts = Counter[str]()
        self.endpoints = list(next(iter(users.values())).endpoints)
        self._users, self._pool = users, pool
        self._sweep_ids = defaultdict[str, list[str]](list)
        self._tasks = TaskSet()

    async def submit_backlog(self) -> None:
        """Give each user one sweep."""
        await asyncio.gather(*(self._submit(name, SWEEP_SIZE) for name in self._users))

    async def serve(self) -> None:
        """Send traffic until cancelled."""
        authority = next(iter(self._users.values())).ca_certificate
        connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cadata=authority), limit=0)
        timeout = aiohttp.ClientTimeout(_TIMEOUT_S)
        async with aiohttp.ClientSession(connector=connector, timeout=timeout) as self._session:
            try:
                await asyncio.gather(
                    self._send_arrivals(_READS_PER_S, self._read_sweep),
                    self._send_arrivals(_JOBS_PER_S, self._run_job),
                    self._poll_totals(),
                    self._refill_backlog(),
                )
            finally:
                await self._tasks.cancel()

    async def _send_arrivals(
        self, rate: float, send: Callable[[str, float], Coroutine[Any, Any, None]]
    ) -> NoReturn:
        names, scheduled_at = list(self._users), time.monotonic()
        while True:
            scheduled_at += random.expovariate(rate)
            await asyncio.sleep(scheduled_at - time.monotonic())
            [name] = random.choices(names, [1 / (index + 1) for index in range(len(names))])
            self._tasks.start(send(name, scheduled_at))

    async def _send_request(self, name: str, path: str) -> bytes | None:
        headers = {"Authorization": f"Bearer {self._users[name].token}"}
        url, started_at = f"{random.choice(self.endpoints)}{path}", time.monotonic()
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.get(url, headers=headers, raise_for_status=True) as reply:
                if position := reply.headers.get(POSITION_HEADER):
                    self.epochs.add(position.partition(".")[0])
                return await reply.read()
        self.latencies["failed"].append(time.monotonic() - started_at)
        return None

    async def _read_sweep(self, name: str, scheduled_at: float) -> None:
        suffix = "?detail=false" if random.random() < _RESULTS_FRACTION else "/progress"
        sweep_id = random.choice(self._sweep_ids[name][-3:])
        if await self._send_request(name, f"/v1/sweeps/{sweep_id}{suffix}"):
            self.latencies["read"].append(time.monotonic() - scheduled_at)

    async def _submit(self, name: str, configuration_count: int) -> str:
        settings = self._users[name]
        endpoints = tuple(random.sample(self.endpoints, len(self.endpoints)))
        arguments = dataclasses.replace(settings, endpoints=endpoints), configuration_count
        sweep_id, seconds = await asyncio.wrap_future(self._pool.submit(submit_sweep, *arguments))
        self.latencies["submission"].append(seconds)
        if configuration_count == SWEEP_SIZE:
            self._sweep_ids[name].append(sweep_id)
        return sweep_id

    async def _run_job(self, name: str, scheduled_at: float) -> None:
        sweep_id = await self._submit(name, 1)
        while True:
            await asyncio.sleep(1)
            content = await self._send_request(name, f"/v1/sweeps/{sweep_id}/progress")
            if content and msgspec.json.decode(content)["committed_shots"]:
                self.latencies["first result"].append(time.monotonic() - scheduled_at)
                return

    async def _poll_totals(self) -> NoReturn:
        async def read_totals() -> None:
            content = await self._send_request(next(iter(self._users)), "/metrics") or b""
            for family in text_string_to_metric_families(content.decode()):
                if family.name == "qpunet_configurations":
                    counts = {x.labels["state"]: int(x.value) for x in family.samples if x.value}
                    self.state_counts = Counter(counts)
                elif family.name == "qpunet_committed_shots":
                    total = int(family.samples[0].value)
                    self.commits += [(time.monotonic(), total)] * (total > self.commits[-1][1])

        while True:
            self._tasks.start(read_totals())
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _refill_backlog(self) -> NoReturn:
        """Each user keeps about one sweep's configurations queued."""
        while True:
            await asyncio.sleep(_REFILL_INTERVAL_S)
            content = await self._send_request(next(iter(self._users)), "/v1/sweeps?active=true")
            counts = Counter[str]()
            for sweep in msgspec.json.decode(content)["sweeps"] if content else ():
                counts[sweep["user"]] += sweep["state_counts"].get("queued", 0)
            for name in [x for x in self._users if content and counts[x] < SWEEP_SIZE / 2]:
                with contextlib.suppress(UnavailableError):
                    await self._submit(name, SWEEP_SIZE)
