"""Runs `qpunet worker`, and appends each lease and each of its reports to a file of JSON lines.

python -m benchmarks.cluster.traced_worker leases.jsonl worker.toml
"""

import json
import sys
import time
from typing import Any, TextIO

from qpunet.cli import main as run_command
from qpunet.compute.worker.executor import Executor
from qpunet.support.leases import orders, reports


def describe_lease(lease: orders.Lease) -> dict[str, Any]:
    if isinstance(lease, orders.PlanLease):
        work = "replan" if lease.serialized_plan else "plan" if lease.search_result else "search"
        return {"work": work, "is_audit": lease.is_audit, "keys": [lease.source.key]}
    if isinstance(lease, orders.PrepareLease):
        return {"work": "rebuild", "is_audit": False, "keys": [lease.programs.source.key]}
    keys = [programs.source.key for programs in lease.members]
    return {"work": lease.phase, "is_audit": lease.is_audit, "keys": keys, "indices": lease.indices}


def describe_report(report: reports.Report) -> dict[str, Any]:
    names = ("lease_id", "key", "index", "cpu_seconds", "reason")
    fields = {name: getattr(report, name) for name in names if hasattr(report, name)}
    if isinstance(report, reports.BatchFinished):
        fields["costs"] = {name: n for name, n in report.result.costs.items() if "cpu" in name}
    return fields


def install_trace(file: TextIO) -> None:
    handle_order, queue_report = Executor._handle_order, Executor._queue_report

    def write_record(message: object, fields: dict[str, Any]) -> None:
        record = {"kind": type(message).__name__, "time": round(time.time(), 3), **fields}
        file.write(json.dumps(record) + "\n")

    def trace_order(executor: Executor, order: orders.Order, channel: Any) -> None:
        if isinstance(order, orders.Lease):
            write_record(order, {"lease_id": order.lease_id, **describe_lease(order)})
        elif isinstance(order, orders.CancelLease):
            write_record(order, {"lease_id": order.lease_id, "key": order.key})
        handle_order(executor, order, channel)

    def trace_report(executor: Executor, runner: Any, report: reports.Report) -> None:
        write_record(report, describe_report(report))
        queue_report(executor, runner, report)

    Executor._handle_order, Executor._queue_report = trace_order, trace_report


if __name__ == "__main__":
    with open(sys.argv[1], "a", buffering=1) as trace_file:
        install_trace(trace_file)
        sys.argv[1] = "worker"
        run_command()
