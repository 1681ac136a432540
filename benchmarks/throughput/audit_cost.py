"""Times sweeps on three audited workers of one core, and on three cores of hosts, without audits.

    taskset -c 0-3 python -m benchmarks.throughput.audit_cost reference small

`reference` has two reference configurations of 8 batches. `small` has 40 users' sweeps of
distance 7, whose time is nearly all planning. The fourth core runs the hosts, and their audits.
"""

import argparse
import contextlib
import os
import tempfile
import time

from benchmarks.support.cluster_runs import add_user
from benchmarks.throughput.busy_workers import start_cluster
from qpunet import Client, LocalCluster, Sweep

_CORE_COUNT = 3


def build_sweeps(name: str) -> list[Sweep]:
    """Return one sweep for each user."""
    circuit = {"generator": "surface_code:rotated_memory_x", "noise": 0.001}
    if name == "reference":
        settings = {"shots": 131_072, "network": {"qpu_count": 52}, "qpu": {"t2": "60 s"}}
        circuit |= {"distance": 31, "rounds": 54}
        return [Sweep(settings, circuit=circuit, sweep={"link.fidelity": [0.97, 0.99]})]
    settings = {"shots": 100_000, "network": {"qpu_count": 4}, "qpu": {"t2": "60 s"}}
    circuit |= {"distance": 7, "rounds": 7}
    return [Sweep(settings, circuit=circuit | {"noise": 0.001 + 1e-6 * i}) for i in range(40)]


def time_sweeps(sweeps: list[Sweep], is_audited: bool) -> float:
    with contextlib.ExitStack() as cleanup:
        os.environ["QPUNET_PLAN_CACHE"] = cleanup.enter_context(tempfile.TemporaryDirectory())
        if is_audited:
            client = start_cluster(cleanup, _CORE_COUNT, 1)
        else:
            client = cleanup.enter_context(LocalCluster(cores=_CORE_COUNT)).client
        users = [
            cleanup.enter_context(Client(add_user(client, f"user-{index}")))
            for index in range(len(sweeps))
        ]
        start_s = time.monotonic()
        sweep_ids = [user.submit(sweep) for user, sweep in zip(users, sweeps, strict=True)]
        for sweep_id in sweep_ids:
            *_, progress = client.watch_progress(sweep_id)
            assert progress["state"] == "completed", progress
        return time.monotonic() - start_s


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("names", nargs="+", choices=["reference", "small"])
    for name in parser.parse_args().names:
        hosts_s, workers_s = (time_sweeps(build_sweeps(name), flag) for flag in (False, True))
        print(f"{name}: {hosts_s:.1f} s on hosts, {workers_s:.1f} s on workers", flush=True)


if __name__ == "__main__":
    main()
