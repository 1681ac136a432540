"""The `sitecustomize` of tests with faulty workers. A configuration's `label` selects its fault.

The first worker that plans the configuration is the faulty one. The test and the workers
communicate through files in `$FAULT_DIRECTORY/LABEL/`.
"""

import asyncio
import contextlib
import json
import os
import sys
from pathlib import Path

import msgspec
import zstandard
from msgspec.structs import replace

BAD_PLAN_FAULTS = ("invalid-summary", "wrong-program-digest", "truncated-plan", "truncated-search")
"""The correct worker plans after the faulty one, since it could win the repetition of a lease."""


def encode_summary(summary):
    """Audits compare bytes, so any other encoder would reveal every fault by its spaces."""
    return msgspec.json.encode(summary).decode()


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


async def wait_for_release(directory, index, is_first_worker):
    """Only one batch runs before its release: on the second worker, once the first holds it."""
    held_path = directory / f"held-{index}"
    if is_first_worker:
        held_path.touch()
    while not any((directory / f"release-{name}").exists() for name in (index, "all")):
        is_repetition = not is_first_worker and held_path.exists()
        if is_repetition and claim_file(directory / "first-batch", index):
            return
        await asyncio.sleep(0.05)


def corrupt_report(report, directory):
    from qpunet.support.leases import reports

    fault, is_faulty = directory.name, claim_file(directory / "faulty", os.getpid())
    match report:
        case reports.SearchFinished() if is_faulty and fault == "truncated-search":
            return replace(report, content=report.content[:-16])
        case reports.PlanFound(plan=plan) if is_faulty and fault == "truncated-plan":
            return replace(report, plan=replace(plan, serialized_plan=plan.serialized_plan[:-16]))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "wrong-program-digest":
            return replace(report, plan=replace(plan, program_digest=plan.program_digest[::-1]))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "invalid-summary":
            return replace(report, plan=replace(plan, summary_json="{}"))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "halved-plan":
            content = zstandard.decompress(plan.serialized_plan[1:])
            halved = plan.serialized_plan[:1] + zstandard.compress(content[: len(content) // 2])
            return replace(report, plan=replace(plan, serialized_plan=halved))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "wrong-stream-key":
            return replace(report, plan=replace(plan, stream_key=plan.stream_key ^ 1))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "wrong-time-unit":
            summary = json.loads(plan.summary_json) | {"sum_unit_s": 0.5}
            return replace(report, plan=replace(plan, summary_json=encode_summary(summary)))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "wrong-gate-count":
            summary = json.loads(plan.summary_json)
            summary["remote_gate_count"] += 1
            return replace(report, plan=replace(plan, summary_json=encode_summary(summary)))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "wrong-decoder-name":
            summary = json.loads(plan.summary_json) | {"decoder": "chromobius"}
            return replace(report, plan=replace(plan, summary_json=encode_summary(summary)))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "wrong-partition":
            summary = json.loads(plan.summary_json)
            summary["partition"] = [qpu and 0 for qpu in summary["partition"]]
            return replace(report, plan=replace(plan, summary_json=encode_summary(summary)))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "wrong-prediction":
            summary = json.loads(plan.summary_json)
            summary["predicted"]["mean_duration_s"] *= 2
            return replace(report, plan=replace(plan, summary_json=encode_summary(summary)))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "wrong-alternatives":
            summary = json.loads(plan.summary_json)
            summary["alternatives"][0]["objective"] *= 2
            return replace(report, plan=replace(plan, summary_json=encode_summary(summary)))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "wrong-ebit-count":
            summary = json.loads(plan.summary_json)
            summary["ebits_per_shot"] -= 1
            return replace(report, plan=replace(plan, summary_json=encode_summary(summary)))
        case reports.PlanFound(plan=plan) if is_faulty and fault == "wrong-batch-size":
            return replace(report, plan=replace(plan, batch_size=3000))
        case reports.RunFinished(result=result) if is_faulty and fault == "wrong-runs":
            return replace(report, result=replace(result, rate=result.rate / 1000))
        case reports.BatchFinished(result=result) if is_faulty and fault == "wrong-tally":
            tally = replace(result.tally, errors=result.tally.errors + 1)
            return replace(report, result=replace(result, tally=tally))
        case reports.BatchFinished(result=result) if fault in (
            ("wrong-shots", "wrong-late-batch") if is_faulty else ("wrong-first-batch",)
        ) or (fault, is_faulty, report.index) == ("one-wrong-batch", True, 2):
            records = [replace(record, digest=record.digest[::-1]) for record in result.qpu_records]
            return replace(report, result=replace(result, qpu_records=records))
    return report


def plant_faults():
    from qpunet.compute.worker import executor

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
            if self.fault == "wrong-cut":
                text = lease.source.configuration_json.replace(':"gate"', ':"state"')
                lease = replace(lease, source=replace(lease.source, configuration_json=text))
                lease = replace(lease, serialized_plan=None)
            planned_path = self.directory / "planned"
            while self.directory.name in BAD_PLAN_FAULTS and not (
                self.fault or planned_path.exists()
            ):
                await asyncio.sleep(0.05)
            try:
                await super()._find_plan(member, lease)
            finally:
                planned_path.touch()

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
                await wait_for_release(self.directory, index, is_first_worker=bool(self.fault))
            await super()._sample_batch(key, batches, program, index)
            if self.fault:
                (self.directory / f"reported-{index}").touch()

    executor.LeaseRunner = FaultyRunner


if __name__ == "sitecustomize" and "worker" in sys.orig_argv:
    plant_faults()
