"""Faults inside a worker that has passed admission. Unlike a defect, none may cause a violation."""

import itertools
import os
import sys
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from qpunet.support.leases import reports

FAULT_VARIABLE = "FAULTS_WORKER_FAULT"
NAME_VARIABLE = "FAULTS_WORKER_NAME"
LOG_MARKER = "the planted fault has changed a report"

_RESULTS = (reports.PlanFound, reports.BatchFinished, reports.RunFinished)
MISCOUNT_PERIOD = 7
_batch_numbers = itertools.count(1)


def _repeat_result(report: Any) -> list[Any]:
    return [report] * (2 if isinstance(report, _RESULTS) else 1)


def _drop_result(report: Any) -> list[Any]:
    return [] if isinstance(report, _RESULTS) else [report]


def _refuse_work(report: Any) -> list[Any]:
    if isinstance(report, reports.Progress):
        return [reports.MemberFailed(report.lease_id, report.key, "refused", "planted refusal")]
    return _drop_result(report)


def _truncate_batch(report: Any) -> list[Any]:
    if not isinstance(report, reports.BatchFinished):
        return [report]
    tally = report.result.tally
    tally = replace(tally, qpu_detection_events=tally.qpu_detection_events[1:])
    return [replace(report, result=replace(report.result, tally=tally))]


def _truncate_plan(report: Any) -> list[Any]:
    if isinstance(report, reports.SearchFinished):
        return [replace(report, content=report.content[:-16])]
    if isinstance(report, reports.PlanFound):
        plan = report.plan
        return [replace(report, plan=replace(plan, serialized_plan=plan.serialized_plan[:-16]))]
    return [report]


def _miscount_result(report: Any) -> list[Any]:
    if isinstance(report, reports.RunFinished):
        return [replace(report, result=replace(report.result, rate=report.result.rate / 1000))]
    if not isinstance(report, reports.BatchFinished):
        return [report]
    tally = report.result.tally
    observable_errors = [count // 2 for count in tally.observable_errors]
    tally = replace(tally, errors=tally.errors // 2, observable_errors=observable_errors)
    return [replace(report, result=replace(report.result, tally=tally))]


def _miscount_some_batches(report: Any) -> list[Any]:
    is_batch = isinstance(report, reports.BatchFinished)
    is_wrong = is_batch and next(_batch_numbers) % MISCOUNT_PERIOD == 0
    return _miscount_result(report) if is_wrong else [report]


def _corrupt_shots(report: Any) -> list[Any]:
    if not isinstance(report, reports.BatchFinished):
        return [report]
    records = [replace(record, digest=record.digest[::-1]) for record in report.result.qpu_records]
    return [replace(report, result=replace(report.result, qpu_records=records))]


INTERMITTENT_FAULT = "miscount some batches of"
"""Only `--audit all` is certain to detect it."""

WRONG_RESULT_FAULTS: dict[str, Callable[[Any], list[Any]]] = {
    "miscount results of": _miscount_result,
    "corrupt shots of": _corrupt_shots,
    INTERMITTENT_FAULT: _miscount_some_batches,
}
"""These give well-formed results, which only an audit can tell from correct ones."""

REPORT_FAULTS: dict[str, Callable[[Any], list[Any]]] = {
    **WRONG_RESULT_FAULTS,
    "duplicate": _repeat_result,
    "drop results of": _drop_result,
    "refuse work of": _refuse_work,
    "truncate batches of": _truncate_batch,
    "truncate plans of": _truncate_plan,
}
"""Each returns what the worker sends instead of one report."""


def plant_worker_fault() -> None:
    """Apply the fault in `FAULT_VARIABLE`, and use the name of the worker in `NAME_VARIABLE`."""
    from qpunet.compute.worker.connection import HostConnector, RemoteChannel

    change_report = REPORT_FAULTS[os.environ.pop(FAULT_VARIABLE)]
    send_reports, open_session = RemoteChannel.send_reports, HostConnector.open_session

    def send_changed_reports(channel: Any, originals: Any) -> None:
        changed = [report for original in originals for report in change_report(original)]
        if changed != list(originals):
            print(LOG_MARKER, file=sys.stderr)
        send_reports(channel, changed)

    def open_renamed_session(connector: Any, request: Any) -> Any:
        info = replace(request.info, name=os.environ.get(NAME_VARIABLE, request.info.name))
        return open_session(connector, replace(request, info=info))

    RemoteChannel.send_reports = send_changed_reports  # type: ignore[assignment,method-assign]
    HostConnector.open_session = open_renamed_session  # type: ignore[assignment,method-assign]
