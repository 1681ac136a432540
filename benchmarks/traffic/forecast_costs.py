"""Times the leader's forecasts and the filters of lists, on a ledger without a cluster."""

import asyncio
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path
from unittest.mock import Mock

from msgspec.structs import replace

import qpunet
from qpunet.control.forecasts.forecaster import GET_FORECASTS, Forecaster
from qpunet.control.ledger.database import Database
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.submissions import add_sweep
from qpunet.control.ledger.sweep_catalog import SweepCatalog, SweepFilter
from qpunet.control.scheduler.ledger_feed import LedgerFeed
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.host.server.submissions import parse_submission
from qpunet.host.subprocess_tasks import ParseTask

_USER_COUNT, _CONFIGURATION_COUNT, _STORED_SWEEP_COUNT = 40, 12_000, 500_000


def create_queue(path: Path, sweep_size: int) -> LedgerState:
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 9}
    sweep = qpunet.Sweep(
        circuit=circuit, network={"qpu_count": 4}, sweep={"seed": range(sweep_size)}
    )
    entry = parse_submission(ParseTask(sweep.submission.encode_json(), "")).entry
    state = LedgerState(Database(path), Position())
    for index in range(_CONFIGURATION_COUNT // sweep_size):
        state.position = Position(0, index)
        add_sweep(state, f"{index:016x}", replace(entry, owner=f"user-{index % _USER_COUNT}"))
    return state


async def time_step(label: str, step: Awaitable[object]) -> None:
    cpu_s, wall_s = time.thread_time(), time.monotonic()
    await step
    cpu_s, wall_s = time.thread_time() - cpu_s, time.monotonic() - wall_s
    print(f"  {label}: {1000 * cpu_s:.1f} ms of CPU time in {wall_s:.2f} s")


async def time_forecasts(state: LedgerState) -> None:
    scheduler, host = Scheduler(), Mock(state=state)
    scheduler.capacity = Mock(effective_core_count=100)
    feed, forecaster = LedgerFeed(scheduler, state), Forecaster(host, lambda: scheduler)
    while feed.update_next():
        pass
    get_forecasts = dict(call.args for call in host.register.call_args_list)[GET_FORECASTS]
    sweep_ids = list(state.sweeps.active)[:1000]
    await time_step("first request", get_forecasts(sweep_ids))
    for _ in range(2):
        await time_step("update", forecaster.update_costs())
        await time_step("request", get_forecasts(sweep_ids))


def time_filters(state: LedgerState) -> None:
    catalog, sweep = SweepCatalog(), next(iter(state.sweeps.active.values()))
    for index in range(_STORED_SWEEP_COUNT):
        labels = {"name": f"study {index}", "tags": ("all", f"tag-{index % 5000}")}
        catalog.put(replace(sweep, sweep_id=f"{index:016x}", submission_index=index, **labels))
    for filters in (
        {},
        {"states": ["failed"]},
        {"tags": ["tag-7"]},
        {"name": "x"},
        {"search": "x"},
    ):
        started_at = time.thread_time()
        count = len(catalog.find_ids(SweepFilter()._replace(**filters), 0, 1000))
        print(f"  {filters}: {count} sweeps in {1000 * (time.thread_time() - started_at):.0f} ms")


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        for sweep_size in (300, 1):
            print(f"{_CONFIGURATION_COUNT:,} queued configurations, in sweeps of {sweep_size}:")
            state = create_queue(Path(directory, f"{sweep_size}.sqlite"), sweep_size)
            asyncio.run(time_forecasts(state))
        print(f"{_STORED_SWEEP_COUNT:,} stored sweeps:")
        time_filters(state)


if __name__ == "__main__":
    main()
