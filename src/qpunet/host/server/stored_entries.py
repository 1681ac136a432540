"""Reads a stored sweep back as an entry, to submit it again or to compare it with another."""

from qpunet.control.ledger.entries import SubmitSweep
from qpunet.control.ledger.model import ConfigurationKey, StoredSweep
from qpunet.control.ledger.shared_values import list_shared_digests
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.host.server.request_tasks import RequestTasks
from qpunet.host.server.submissions import compare_submissions, rebuild_submission
from qpunet.host.subprocess_tasks import Comparison, ComparisonTask, ParsedSubmission, RebuildTask


async def read_stored_entry(state: LedgerState, sweep: StoredSweep, key: str = "") -> SubmitSweep:
    """Return the contents of `sweep` as its release stored them, with the idempotency `key`."""
    specs, values, sweep_id = [], {}, sweep.sweep_id
    async for index in iterate_cooperatively(range(sweep.configuration_count)):
        state.sweeps.require_not_deleted(sweep_id)
        specs.append(spec := state.specs[format_row_key(ConfigurationKey(sweep_id, index))])
        for digest in list_shared_digests(spec.configuration_json):
            if digest not in values:
                values[digest] = state.get_shared_value(sweep_id, digest)
    return SubmitSweep(
        sweep.owner, key, sweep.name, specs, sweep.swept_keys, shared_values=values, tags=sweep.tags
    )


def count_json_bytes(entry: SubmitSweep) -> int:
    """Return the size of the configurations, each with all of its shared values."""
    values, texts = entry.shared_values or {}, [x.configuration_json for x in entry.configurations]
    digests = (digest for text in texts for digest in list_shared_digests(text))
    return sum(map(len, texts)) + sum(len(values[digest]) for digest in digests)


async def rebuild_entry(tasks: RequestTasks, state: LedgerState, sweep: StoredSweep) -> SubmitSweep:
    """Return the entry that the original body of `sweep` gives in this release, without a key."""
    task = RebuildTask(await read_stored_entry(state, sweep))
    size_bytes = count_json_bytes(task.entry)
    return (await tasks.run_task(rebuild_submission, task, ParsedSubmission, size_bytes)).entry


async def is_stored(tasks: RequestTasks, state: LedgerState, entry: SubmitSweep) -> bool:
    """Return whether `entry` repeats a submission, even one that an earlier release stored."""
    sweep = state.get_sweep(entry.sweep_id)
    if sweep is None or sweep.configuration_count != len(entry.configurations):
        return False
    if sweep.fingerprint == entry.fingerprint:
        return True
    task = ComparisonTask(await read_stored_entry(state, sweep, entry.idempotency_key), entry)
    size_bytes = count_json_bytes(task.stored_entry) + count_json_bytes(entry)
    return (await tasks.run_task(compare_submissions, task, Comparison, size_bytes)).is_equal
