"""Compares forecasts with the real scheduler and its audits, on the clock of `virtual_cluster`.

A backlog of uneven reference sweeps runs to its end, while further users submit small jobs, each
after a dry run.

    python -m benchmarks.traffic.virtual_forecasts --samples /tmp/samples
    python -m benchmarks.traffic.virtual_forecasts --samples /tmp/samples --lose-workers-at 200
"""

import argparse
import asyncio
import itertools
import json
import random
import time
from pathlib import Path

from benchmarks.cluster.many_workers import add_simulation_arguments
from benchmarks.cluster.simulated_executor import Costs
from benchmarks.cluster.virtual_backlog import Backlog, BacklogSimulation, create_small_job
from benchmarks.cluster.virtual_cluster import run_on_virtual_clock
from benchmarks.traffic.forecasts import print_report
from qpunet.control.forecasts.forecaster import GET_FORECASTS, Forecaster

_COSTS = Costs(shot=131e-6, timeline=114e-6, search=1.0, plan=3.3, rebuild=2.6)
_SMALL_SHOT_COUNT, _SMALL_INTERVAL_S = 10_000, 30
_HOST_COUNT = 3


async def submit_small_jobs(backlog):
    for index in itertools.count():
        await asyncio.sleep(_SMALL_INTERVAL_S)
        await backlog.submit_sweep(f"small-{index}", create_small_job(), _SMALL_SHOT_COUNT)


async def read_forecasts(backlog, timeout_s):
    """Return the rows of `print_report`, for the sweeps that end before the backlog does."""
    rows, ended_ids, sweeps = [], set(), backlog.host.state.sweeps
    backlog_ids = {x for x, user in backlog.sweep_users.items() if user.startswith("user-")}
    while time.monotonic() < timeout_s and not ended_ids >= backlog_ids:
        sweep_ids = [x for x in backlog.sweep_users if x not in ended_ids and sweeps.get(x)]
        forecasts = await backlog.host.call_leader(GET_FORECASTS, sweep_ids)
        for sweep_id in sweep_ids:
            row = {"sweep_id": sweep_id, "time": time.monotonic(), "remaining_seconds": None}
            row["name"] = "backlog" if sweep_id in backlog_ids else "small jobs"
            if not sweeps[sweep_id].is_active:
                ended_ids.add(sweep_id)
            elif forecast := forecasts.get(sweep_id):
                row["seconds_until_start"] = forecast.start_seconds
                row["remaining_seconds"] = forecast.finish_seconds
            rows.append(row)
        await asyncio.sleep(1)
    return [row for row in rows if row["sweep_id"] in ended_ids]


async def run_backlog(ledger, sample, options):
    simulation = BacklogSimulation(
        sample.plan, sample.model, sample.result, options.cores, sample.costs
    )
    backlog = Backlog(ledger, simulation, options)
    forecaster = Forecaster(backlog.host, backlog.dispatcher.get_scheduler)
    async with asyncio.TaskGroup() as tasks:
        for service in (backlog.dispatcher, backlog.gateway, forecaster):
            tasks.create_task(service.serve())
        for index in range(_HOST_COUNT):
            tasks.create_task(backlog.serve_executor(f"host{index}", False, False))
        workers = [
            tasks.create_task(backlog.serve_executor(f"node{index}:1", True, True))
            for index in range(options.workers)
        ]
        for worker in workers[max(len(workers) // 10, 2) :] if options.lose_workers_at else ():
            asyncio.get_running_loop().call_later(options.lose_workers_at, worker.cancel)
        await asyncio.sleep(5)
        await backlog.submit_backlog()
        tasks.create_task(submit_small_jobs(backlog))
        rows = await read_forecasts(backlog, options.timeout)
        print(f"{time.monotonic():.0f} s, {len({row['sweep_id'] for row in rows})} sweeps ended")
        print_report([row for row in rows if row["time"] > (options.lose_workers_at or 0)], {})
        if options.output:
            options.output.write_text(json.dumps(rows))
        for task in asyncio.all_tasks():
            task.cancel()


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_simulation_arguments(parser)
    add = parser.add_argument
    add("--users", type=int, default=6)
    add("--sweeps", type=int, default=12)
    add("--sweep-size", type=int, default=30)
    add("--shots", type=int, default=1_000_000)
    add("--lose-workers-at", type=float, help="90%% vanish; only later forecasts count")
    add("--timeout", type=float, default=3600, help="omits unfinished sweeps")
    add("--even", dest="uneven", action="store_false", help="all users have equal sweeps")
    add("--output", type=Path, help="a JSON file for all forecasts")
    add("--seed", type=int, default=0)
    parser.set_defaults(workers=10, cores=4, costs=_COSTS, varied=False)
    options = parser.parse_args()
    random.seed(options.seed)
    run_on_virtual_clock(run_backlog, options)


if __name__ == "__main__":
    main()
