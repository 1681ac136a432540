"""The `run` command."""

from __future__ import annotations

import contextlib
import os
import shlex
import textwrap
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import qpunet
from qpunet.cli.cluster_options import (
    CoresOption,
    EtcdOption,
    HostsOption,
    MemoryLimitOption,
    QpuNodesOption,
    QpusPerNodeOption,
)
from qpunet.cli.file_commands import SweepFileArgument
from qpunet.cli.output import (
    UNFINISHED_STATES,
    OutputDirectoryOption,
    ResultsFormat,
    ResultsFormatOption,
    exit_with_verdict,
    print_message,
    print_results,
)
from qpunet.cli.run_records import RunRecords, lock_output
from qpunet.cli.stored_results import save_only_copies
from qpunet.spec.aliases import Document
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.states import FINAL_STATES
from qpunet.support.errors import (
    InvalidInputError,
    QpunetError,
    SweepDeletedError,
    UnavailableError,
)
from qpunet.support.paths import PLAN_CACHE_VARIABLE, get_plan_cache_directory

_MAX_LIST_WIDTH = 100
_MAX_INDICES_PER_REQUEST = 500
_OUTPUT_PATTERNS = ("results.json", "solutions.json", ".runs/*.sweep")


@contextlib.contextmanager
def connect_or_start(data_directory: Path, options: dict[str, Any]) -> Iterator[qpunet.Client]:
    """Yield a client of the configured cluster, else of a local one that stops afterwards."""
    from qpunet.operations.client_file import find_client_file
    from qpunet.operations.temporary_keys import choose_key_lifetime

    client_file = find_client_file()
    if client_file is None:
        has_output = any(any(data_directory.parent.glob(name)) for name in _OUTPUT_PATTERNS)
        choose_key_lifetime(data_directory, has_output)  # People publish the output directory.
        print_message(f"Starting a local cluster in {data_directory}")
        os.environ[PLAN_CACHE_VARIABLE] = str(get_plan_cache_directory())
        with qpunet.LocalCluster(data_directory, **options) as cluster:
            yield cluster.client
    elif options:
        names = ", ".join(f"--{name.replace('_', '-')}" for name in options)
        raise InvalidInputError(
            f"only a local cluster takes {names}, but {client_file} names a running cluster"
        )
    else:
        with qpunet.Client(client_file) as client:
            yield client


def _has_ended(client: qpunet.Client, sweep_id: str) -> bool:
    from qpunet.client.successors import iterate_with_successors

    try:
        sweeps = iterate_with_successors(sweep_id, client.get_progress)
        return all(progress["state"] in FINAL_STATES for progress in sweeps)
    except SweepDeletedError:
        return True


def _settle_other_sweeps(client: qpunet.Client, records: RunRecords, sweep_id: str) -> None:
    """Cancel the sweep file's interrupted versions, and name the directory's other sweeps."""
    from qpunet.operations.client_file import find_client_file

    other_ids, is_cluster_shared = set(), find_client_file() is not None
    for other_id in set(records.list_sweep_ids()) - {sweep_id}:
        with contextlib.suppress(QpunetError):  # It may be another cluster's, or another user's.
            if _has_ended(client, other_id):
                records.delete_record(other_id)
            elif records.is_interrupted_version(other_id, is_cluster_shared):
                client.cancel(other_id)
                print_message(f"Cancelled sweep {other_id}, an interrupted version of this file")
            else:
                other_ids.add(other_id)
    if not is_cluster_shared:
        other_ids.update(summary["sweep_id"] for summary in client.list_sweeps(is_active=True))
    if other_ids := other_ids - {sweep_id}:
        names = textwrap.shorten(", ".join(sorted(other_ids)), _MAX_LIST_WIDTH)
        print_message(f"Also running: {names}. The last `run` to end overwrites the output files.")


def _is_same_configuration(result: Document, parameters: Document) -> bool:
    """An earlier release may have converted the same circuit file to other Stim text."""
    from qpunet.analysis.identity import get_engine_version

    former = dict(result["parameters"])
    if get_engine_version(result) != ENGINE_VERSION:
        former.pop("circuit.digest", None)
    return all(parameters.get(key, value) == value for key, value in former.items())


def _find_requested_precision(result: Document) -> float | None:
    """Return the precision that `estimate` gave `result`, or had reached when it was cancelled."""
    from qpunet.spec.configuration import MAX_PRECISION

    estimate = result.get("estimate")
    if not estimate or estimate["precision"] == result["parameters"].get("estimate.precision"):
        return None
    if estimate["state"] != "cancelled":
        return float(estimate["precision"])
    rate, (low, high) = estimate["logical_error_rate"], estimate["confidence_interval"] or (0, 0)
    if not (rate and low):
        return None
    return float(min(max(estimate["precision"], rate / low, high / rate), MAX_PRECISION))


def _find_missing_precision(result: Document, precision: float | None) -> float | None:
    """Return `precision` unless `result` has an estimate that is at least as precise."""
    estimate = result.get("estimate")
    return None if estimate and precision and estimate["precision"] <= precision else precision


def _request_estimates(
    client: qpunet.Client, sweep_id: str, precisions: list[float | None]
) -> None:
    """Request each configuration's estimate with its entry of `precisions`, unless that is None."""
    from qpunet.analysis.rows import group_by

    try:
        for indices in group_by(range(len(precisions)), precisions.__getitem__):
            if precision := precisions[indices[0]]:
                for start in range(0, len(indices), _MAX_INDICES_PER_REQUEST):
                    part = indices[start : start + _MAX_INDICES_PER_REQUEST]
                    body = {"precision": precision, "indices": part}
                    client.request("POST", f"/v1/sweeps/{sweep_id}/estimate", json=body)
    except InvalidInputError as error:  # A cluster of 0.3.0 or earlier rejects the key.
        if "indices" not in str(error):
            raise
        precision = min(filter(None, precisions))
        print_message(f"This cluster cannot select estimates, so all get precision {precision:g}")
        client.estimate(sweep_id, precision=precision)


def _refresh_cancelled_estimates(client: qpunet.Client, saved: qpunet.Results) -> qpunet.Results:
    """Return the cluster's results if an estimate is cancelled, which `saved` may predate."""
    try:
        current = client.get_results(saved.sweep_id, is_detailed=False) if saved.sweep_id else saved
    except UnavailableError:
        raise
    except QpunetError:  # It may be another cluster's sweep, or another user's.
        return saved
    estimates = filter(None, (row.get("estimate") for row in current.configurations))
    return current if any(estimate["state"] == "cancelled" for estimate in estimates) else saved


def _repeat_requested_estimates(
    client: qpunet.Client, sweep: qpunet.Sweep, sweep_id: str, output: Path
) -> None:
    """Request the estimates that `estimate` added to `output`'s results of equal configurations.

    After an upgrade or a cancellation, the same file gives a new sweep, which replaces those.
    """
    from qpunet.spec.parameters import get_parameters

    try:
        former = qpunet.Results.from_file(output)
    except InvalidInputError:
        return
    former = _refresh_cancelled_estimates(client, former)
    precisions = list(map(_find_requested_precision, former.configurations))
    if former.sweep_id == sweep_id and any(precisions):
        # A new or restored cluster gives the sweep the same ID, but may lack the estimates.
        current = client.get_results(sweep_id, is_detailed=False).configurations
        _request_estimates(client, sweep_id, [*map(_find_missing_precision, current, precisions)])
        return
    distinct_precisions = set(filter(None, precisions))
    if not distinct_precisions:
        return
    parameters = map(get_parameters, sweep.configurations)
    are_equal = map(_is_same_configuration, former.configurations, parameters)
    states = {row["estimate"]["state"] for row in former.configurations if row.get("estimate")}
    if len(former.configurations) != len(sweep) or not all(are_equal):
        print_message(f"The estimates in {output} are not repeated, because the sweep has changed")
    elif len(distinct_precisions) > 1 or "cancelled" in states:
        _request_estimates(client, sweep_id, precisions)
    else:  # With new samples, other configurations may need an estimate too.
        client.estimate(sweep_id, precision=distinct_precisions.pop())


def _wait_for_sweep(
    client: qpunet.Client, sweep: qpunet.Sweep, output: Path, records: RunRecords
) -> qpunet.Results:
    sweep_id = client.submit_or_resume(sweep, scope=records.read_or_create_scope())
    try:
        with records.hold_record(sweep_id):
            _settle_other_sweeps(client, records, sweep_id)
            _repeat_requested_estimates(client, sweep, sweep_id, output)
            print_message(f"Running sweep {sweep_id}")
            return client.wait_for_results(sweep_id, show_progress=True)
    except KeyboardInterrupt:
        print_message(f"Sweep {sweep_id} is not cancelled: the same command resumes it.")
        raise


def _has_stopped_cluster(output: Path) -> bool:
    from qpunet.operations.client_file import find_client_file
    from qpunet.operations.machine import DataDirectory

    return not (find_client_file() or DataDirectory(output / "cluster").get_watchdog_pid())


def _is_final(results: qpunet.Results) -> bool:
    """The next `run` submits a sweep again if it has a plug-in, or a part without valid results."""
    from qpunet.spec.optional_decoders import PLUGIN_PREFIX

    if any(row["decoder"].startswith(PLUGIN_PREFIX) for row in results.configurations):
        return False
    parts = (part for row in results.configurations for part in (row, row["estimate"]) if part)
    return not any(x["state"] in ("failed", "cancelled") or x.get("disputed") for x in parts)


def run_sweep(
    sweep_file: SweepFileArgument,
    output: OutputDirectoryOption,
    hosts: HostsOption = None,
    qpu_nodes: QpuNodesOption = None,
    qpus_per_node: QpusPerNodeOption = None,
    cores: CoresOption = None,
    memory_limit_mib: MemoryLimitOption = None,
    etcd: EtcdOption = None,
    output_format: ResultsFormatOption = ResultsFormat.TEXT,
) -> None:
    """Run a sweep to its end and write its results and report.

    Uses the configured cluster, else starts a local one and stops it. After an interruption, the
    same command resumes the sweep, or cancels it if the file has changed.
    """
    from qpunet.client.early_searches import open_search_pool

    options = {
        "hosts": hosts,
        "qpu_nodes": qpu_nodes,
        "qpus_per_node": qpus_per_node,
        "cores": cores,
        "memory_limit_mib": memory_limit_mib,
        "etcd": etcd,
    }
    given_options = {name: value for name, value in options.items() if value is not None}
    searches_early = cores is None and memory_limit_mib is None and _has_stopped_cluster(output)
    with open_search_pool(is_enabled=searches_early) as start_searches:
        sweep = qpunet.Sweep.from_file(sweep_file)
        records, content = RunRecords(output, sweep_file), sweep.submission.encode_json()
        with lock_output(output):
            is_finished = _has_stopped_cluster(output) and records.is_finished(content)
            results = qpunet.Results.from_file(output) if is_finished else None
        if results is None:
            start_searches(sweep.submission)
            with connect_or_start(output / "cluster", given_options) as client:
                results = _wait_for_sweep(client, sweep, output, records)
                with lock_output(output):
                    save_only_copies(output, results, client)
        else:
            print_message(f"Sweep {results.sweep_id} has already finished")
    with lock_output(output):
        results.write_files(output)
        if _has_stopped_cluster(output) and _is_final(results):
            records.mark_finished(content)
    print_results(results, output_format, sweep_argument=shlex.quote(str(output)))
    print_message(f"Wrote results.json, results.csv and report.html to {output}")
    exit_with_verdict(results.configurations, UNFINISHED_STATES)
