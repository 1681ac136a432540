"""The `sitecustomize` of test_faulty_workers.py. A configuration's `label` selects its fault.

The first worker that plans the configuration is the faulty one. The test and the workers
communicate through files in `$FAULT_DIRECTORY/LABEL/`.
"""

import asyncio
import contextlib
import json
import os
import sys
from pathlib import Path

import zstandard
from msgspec.structs import replace


def get_fault_directory(source):
    return Path(os.environ["FAULT_DIRECTORY"], json.loads(source.configuration_json)["label"])


def claim_file(path, owner):
    """Return whether `owner` was the first to claim `path`."""
    with contextlib.suppress(FileExistsError):
        path.symlink_to(str(owner))
    return path.readlink().name == str(owner)


async def hang(member, core_count):
    while True:
        await asyncio.sleep(0.1)
        member.account.seconds += 0.1 * core_count


async def wait_for_release(directory, index, is_faulty):
    """Only one index runs before the test releases it: the other worker's copy of a held one."""
    if is_faulty:
        (directory / f"held-{index}").touch()
    while not any((directory / f"release-{name}").exists() for name in (index, "all")):
        is_copy = not is_faulty and (directory / f"held-{index}").exists()
        if is_copy and claim_file(directory / "disputed-index", index):
            return
        await asyncio.sleep(0.05)


def corrupt_report(report, directory):
    from qpunet.leases import reports

    fault, is_faulty = directory.name, claim_file(directory / "faulty", os.getpid())
    order = "late" if is_faulty else "first"
    match report:
        case reports.SearchFinished() if is_faulty and fault == "truncated-search":
            return replace(report, content=report.content[:-16])
        case reports.PlanFound(plan=plan) if is_faulty and fault == "truncated-plan":
            return replace(report, plan=replace(plan, serialized_plan=plan.serialized_plan[:-16]))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "wrong-program-digest":
            return replace(report, plan=replace(plan, program_digest=plan.program_digest[::-1]))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "invalid-summary":
            return replace(report, plan=replace(plan, summary_json="{}"))
        case reports.PlanFound(plan=plan) if is_faulty and fault.startswith("unusable-plan"):
            content = plan.serialized_plan[:1] + zstandard.compress(b"not a plan")
            return replace(report, plan=replace(plan, serialized_plan=content))
        case reports.RunFinished(result=result, index=index) if fault == f"wrong-{order}-run":
            return replace(report, result=replace(result, rate=0.001 if index else 0.9))
        case reports.BatchFinished(result=result) if fault == f"wrong-{order}-batch":
            records = [replace(record, digest=record.digest[::-1]) for record in result.qpu_records]
            return replace(report, result=replace(result, qpu_records=records))
    return report


def plant_faults():
    from qpunet.spec.estimates import MIN_RUN_COUNT
    from qpunet.worker import executor

    class FaultyRunner(executor.LeaseRunner):
        def _start_member(self, member, work):
            if not self.members:
                self.directory = get_fault_directory(member.source)
                is_faulty = claim_file(self.directory / "faulty", os.getpid())
                self.fault = self.directory.name if is_faulty else None
                queue = self._queue_report
                self._queue_report = lambda report: queue(corrupt_report(report, self.directory))
            super()._start_member(member, work)

        async def _find_plan(self, member, lease):
            if self.fault == "blocked-search":
                await hang(member, 0)
            if self.fault == "spinning-search":
                await hang(member, 8)
            await super()._find_plan(member, lease)

        async def _sample_batch(self, key, batches, program, index):
            core_counts = {
                "blocked-batch": 0,
                "throttled-batch": 0.01,
                "spinning-batch": 8,
                "truncated-plan": 0,
            }
            if self.fault in core_counts:
                await hang(self.members[key], core_counts[self.fault])
            if self.directory.name in ("wrong-late-batch", "wrong-first-batch"):
                await wait_for_release(self.directory, index, self.fault)
            if self.fault == "unusable-plan" and index:
                await hang(self.members[key], 0)
            await super()._sample_batch(key, batches, program, index)

        async def _execute_estimate_run(self, key, account, program, index):
            if self.fault == "unusable-plan-estimate":
                await hang(self.members[key], 0)
            if self.directory.name == "wrong-first-run" and (self.fault or index >= MIN_RUN_COUNT):
                await wait_for_release(self.directory, index, self.fault)
            await super()._execute_estimate_run(key, account, program, index)

        async def _prepare_programs(self, member, *arguments):
            is_withheld = self.directory.name.startswith("unusable-plan") and not self.fault
            while is_withheld and not (self.directory / "release-all").exists():
                await asyncio.sleep(0.05)
            is_second = self.directory.name == "wrong-first-run" and not self.fault
            while is_second and not any(self.directory.glob("held-*")):
                await asyncio.sleep(0.05)
            return await super()._prepare_programs(member, *arguments)

    executor.LeaseRunner = FaultyRunner


if __name__ == "sitecustomize" and "worker" in sys.orig_argv:
    plant_faults()
