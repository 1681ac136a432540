"""Runs one scenario on a new cluster, or the clients alone on an existing one."""

import contextlib
import os
import shutil
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from faults.checker import Violation, check_history
from faults.deployment import Deployment
from faults.expected_results import ENDLESS_NAME, ExpectedResults, compute_catalog_expected_results
from faults.history import Call, Event, History, Note
from faults.injector import Injector
from faults.liveness import BUSY_CLOCK, LivenessError
from faults.network import Network
from faults.scenario_steps import Run
from faults.scenarios import Scenario
from faults.workload import Workload
from qpunet.operations.client_file import ClientSettings
from qpunet.support.errors import QpunetError

HISTORY_FILE_NAME = "history.jsonl"
REPORT_FILE_NAME = "report.json"
_PRELOAD_DIRECTORY = Path(__file__).with_name("preload")


class Report(msgspec.Struct):
    """The outcome of a run. `partial_result_count` counts those with some but not all batches."""

    duration_s: float
    fault_counts: dict[str, int]
    request_count: int
    reply_count: int
    sweep_count: int
    partial_result_count: int
    reused_result_count: int
    estimate_count: int
    disputed_sweep_count: int
    deletion_count: int
    priority_change_count: int
    durations_s: dict[str, list[float]]
    violations: list[Violation]


def _compute_endless_results(replies: Sequence[Call]) -> dict[str, ExpectedResults]:
    """Return the expected results of all shots that `replies` show of an endless sweep, by name."""
    keys = {x.key for x in replies if x.operation == "submit" and ENDLESS_NAME in x.argument}
    counts = [
        x.summaries[key].committed_shots for x in replies for key in keys & x.summaries.keys()
    ]
    if not any(counts):
        return {}
    return {ENDLESS_NAME: compute_catalog_expected_results(ENDLESS_NAME, max(counts))}


def build_report(
    events: Sequence[Event], expected_results_by_name: Mapping[str, ExpectedResults]
) -> Report:
    """Check `events`, and count what they cover."""
    calls = [event for event in events if isinstance(event, Call)]
    replies = [call for call in calls if call.is_successful]
    results = [row for call in replies if call.operation == "results" for row in call.reply]
    notes = [event for event in events if isinstance(event, Note)]
    durations_s = defaultdict(list)
    for note in notes:
        if note.kind == "measurement":
            durations_s[note.name].append(float(note.detail))
    return Report(
        duration_s=max((call.end_s for call in calls), default=0.0),
        fault_counts=Counter(note.name for note in notes if note.kind == "fault"),
        request_count=len(calls),
        reply_count=len(replies),
        sweep_count=len({call.key for call in replies if call.operation == "submit"}),
        reused_result_count=sum(bool(row["reused_shots"]) for row in results),
        estimate_count=sum(bool(r["estimate"] and r["estimate"]["run_count"]) for r in results),
        disputed_sweep_count=len(
            {key for call in replies for key, x in call.summaries.items() if x.disputed_count}
        ),
        deletion_count=len({call.key for call in replies if call.operation == "delete"}),
        priority_change_count=len(
            {(call.key, call.argument) for call in replies if call.operation == "prioritize"}
        ),
        partial_result_count=sum(r["state"] == "running" and bool(r["counts"]) for r in results),
        durations_s=durations_s,
        violations=check_history(
            events, {**expected_results_by_name, **_compute_endless_results(replies)}
        ),
    )


@contextlib.contextmanager
def _record_errors(history: History) -> Iterator[None]:
    try:
        yield
    except LivenessError as error:
        history.add_note("violation", "liveness", str(error))
    except QpunetError as error:
        history.add_note("violation", "client_error", str(error))


def _delete_large_files(directory: Path) -> None:
    """Keep the logs and the ledgers. Each etcd member preallocates 128 MB."""
    for pattern in ("saved-*", "*/cache", "*/host-*/etcd"):
        for path in list(directory.glob(pattern)):
            shutil.rmtree(path)


def build_preload_environment(defect: str) -> dict[str, str]:
    """Return the variables that make a cluster's processes run preload/, and plant `defect`."""
    python_path = [str(_PRELOAD_DIRECTORY), *filter(None, [os.environ.get("PYTHONPATH")])]
    return {"PYTHONPATH": os.pathsep.join(python_path), "FAULTS_DEFECT": defect}


def run_scenario(
    scenario: Scenario, seed: int, duration_s: float, directory: Path, defect: str = ""
) -> list[Event]:
    """Return the history of one run. `directory` gets a copy, and the cluster's files.

    Args:
        defect: the name of a defect in preload/defects.py to plant in the cluster's processes.
    """
    history = History(directory / HISTORY_FILE_NAME)
    environment = build_preload_environment(defect)
    deployment = Deployment(directory, environment, Network() if scenario.has_network else None)
    deployment.has_worker_hostnames = scenario.has_worker_hostnames
    with contextlib.ExitStack() as stack:
        stack.callback(_delete_large_files, directory)
        stack.callback(deployment.kill_machines)
        stack.callback(deployment.kill_workers)
        stack.enter_context(_record_errors(history))
        stack.enter_context(BUSY_CLOCK.observe(deployment.has_runnable_subprocess))
        scenario.prepare(deployment)
        deployment.grow(scenario.host_count)
        workload = Workload(
            deployment.settings, history, seed, scenario.has_sharing, scenario.has_endless_sweeps
        )
        with workload.run_clients():
            injector = Injector(deployment, history)
            scenario.schedule(run := Run(deployment, injector, workload, seed, duration_s))
            run.wait_for_recovery()
        workload.read_final_state()
    return history.events


def observe_cluster(
    settings: ClientSettings, seed: int, duration_s: float, directory: Path
) -> list[Event]:
    """Return the history of the clients on a cluster into which the caller injects faults."""
    history = History(directory / HISTORY_FILE_NAME)
    workload = Workload(settings, history, seed, has_sharing=True)
    with _record_errors(history):
        with workload.run_clients():
            time.sleep(duration_s)
            workload.wait_for_new_sweep()
        workload.read_final_state()
    return history.events
