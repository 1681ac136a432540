"""Writes random logs with the states that release 0.4 derives from them. Run it with that release.

    python tests/stored_data/create_logs.py tests/stored_data/release-0.4-logs.json.xz 50

Each log has faulty workers, audits, refutations, upgrades, reuse, estimates and cancellations.
`records` has the entries of each record, and `checkpoints` the rows after some record indices.
"""

import json
import lzma
import random
import sys
from pathlib import Path

import msgspec
from qpunet.ledger import entries, model
from qpunet.ledger.records import Record, RecordId
from qpunet.ledger.reuse import renew_reuse_key
from qpunet.ledger.state import LedgerState, format_row_key
from qpunet.ledger.transitions import apply_record

from qpunet.spec.batches import BatchResult, LinkStatistics, QpuRecord, Tally
from qpunet.spec.estimates import RunResult

_RECORD_COUNT, _CHECKPOINT_COUNT = 300, 4


class _EmptySource:
    def read_row(self, table_name, key):
        return None

    def read_rows(self, table_name):
        return []


class _Generator(random.Random):
    """Draws entries that are likely to have an effect on `state`."""

    def __init__(self, seed):
        super().__init__(seed)
        self.state = LedgerState(_EmptySource(), model.Position())
        self.keys, self.engine_version = [], self.choice([2, 6])
        self.fault_probability = self.choice([0.02, 0.1, 0.3])

    def draw_worker_id(self):
        worker_ids = [f"worker-{index}" for index in range(40)]
        usable_ids = [name for name in worker_ids if name not in self.state.refuted_workers.rows]
        return self.choice([None, *usable_ids[:3]])

    def draw_key(self):
        state = self.state
        active_keys = sorted(state.active_statuses.keys() | state.active_estimates.keys())
        return self.choice(active_keys if active_keys and self.random() < 0.85 else self.keys)

    def draw_sweep(self):
        specs = [
            model.ConfigurationSpec(
                json.dumps({"seed": self.randrange(3)}),
                self.choice([100, 250, 300, 500]),
                self.choice([None, None, 2, 4]),
                estimate_precision=self.choice([msgspec.UNSET, 1.5]),
            )
            for _ in range(self.randint(1, 2))
        ]
        sweep = entries.SubmitSweep("alice", str(len(self.keys)), "sweep", specs)
        self.keys += [model.ConfigurationKey(sweep.sweep_id, index) for index in range(len(specs))]
        return sweep

    def draw_plan(self, key):
        seed = json.loads(self.state.get_spec(key).configuration_json)["seed"]
        digest = f"plan-{seed}-{self.engine_version}" if seed else None
        if (source := self.state.plan_sources.get(digest or "")) and self.random() < 0.5:
            return entries.ReuseConfiguration(key, source)
        worker_id = self.draw_worker_id() if self.random() < 0.5 else None
        values = b"cut", "{}", "program", self.engine_version, seed, 100, 1, f"model-{seed}"
        origin = {"is_from_worker": bool(worker_id), "needs_audit": bool(worker_id)}
        plan = model.Plan(*values, digest, digest, planner_id=worker_id, **origin)
        return entries.CommitPlan(key, renew_reuse_key(self.state, plan))

    def draw_result(self, key, audits_key, create_entry, next_index):
        audits, worker_id = list(self.state.get_audits(audits_key).values()), self.draw_worker_id()
        is_audit = bool(audits) and self.random() < 0.5
        index = self.choice(audits).index if is_audit else next_index + self.choice([-1, 0, 0, 1])
        is_faulty = self.random() < (self.fault_probability if worker_id else 0.01)
        attestation = model.Attestation(
            worker_id,
            f"{index}-{is_faulty}",
            is_audit=is_audit,
            has_worker_plan=self.state.get_plan(key).is_from_worker,
            is_unverified=self.random() < 0.3,
            is_attributed=True,
        )
        results = [create_entry(max(index, 0), is_faulty, attestation)]
        return entries.CommitResults(*(([], results) if worker_id else (results, [])))

    def draw_batch(self, key):
        status, plan = self.state.get_status(key), self.state.get_plan(key)

        def create_entry(index, is_faulty, attestation):
            shot_count = max(status.get_shot_count(index), 1)
            record = QpuRecord(f"{plan.stream_key}-{index}-{is_faulty}", shot_count, 0)
            tally = Tally(shot_count, errors=0 if is_faulty else 1 + index % 2)
            result = BatchResult(shot_count, [record], LinkStatistics(), tally)
            return entries.CommitBatch(key, index, "program", result, None, attestation)

        return self.draw_result(key, format_row_key(key), create_entry, status.prefix_length)

    def draw_estimate_entry(self, key):
        estimate, plan = self.state.get_estimate(key), self.state.get_plan(key)
        runs_key = estimate.runs_key or f"{(plan.reuse_key or format_row_key(key)).rstrip('+')}/5"
        runs = self.state.get_estimate_runs(runs_key)
        run_count = next(index for index in range(len(runs) + 1) if index not in runs)
        if estimate.runs_key and self.random() < 0.7:

            def create_entry(index, is_faulty, attestation):
                result = RunResult(0.01 + is_faulty / 2, 0, 0, 1)
                return entries.CommitEstimateRun(key, runs_key, index, result, attestation)

            return self.draw_result(key, runs_key, create_entry, run_count)
        rate = self.choice([0.015, 1e-9])
        figures = {"logical_error_rate": rate, "confidence_interval": [rate / 2, rate * 2]}
        judgement = "completed" if run_count > 1 else "running", None, run_count, 4
        document_json = json.dumps(figures if run_count else {})
        return entries.PublishEstimate(key, estimate.precision, runs_key, *judgement, document_json)

    def draw_disruption(self, key):
        revision, plan = self.state.position.index, self.state.get_plan(key)
        if self.random() < 0.06:
            self.engine_version += 1
            return entries.SetEngineVersion(self.engine_version)
        original = self.state.get_original_key(key)
        precision = self.choice([1.1, 1.3, 2.0])
        request = [original.configuration_index], precision, revision
        rejection = "a host cannot use a worker's plan", True, plan and plan.planner_id
        return self.choice(
            [
                entries.CancelSweep(key.sweep_id, revision=revision),
                entries.RequestEstimates(key.sweep_id, *request),
                entries.RequestEstimates(key.sweep_id, *request),
                entries.EndConfiguration(key, self.choice(["failed", "refused"]), "a verdict"),
                entries.EndEstimate(key, "failed", "a verdict"),
                entries.DiscardPlan(key),
                entries.RecomputeConfiguration(key, "another decoder version"),
                entries.RecomputeConfiguration(key, *rejection),
                entries.RefuteBatch(key, 0, "another digest"),
            ]
        )

    def draw_entry(self):
        if not self.keys or self.random() < (0.02 if self.state.active_statuses else 0.3):
            return self.draw_sweep()
        key = self.draw_key()
        if self.random() < 0.1:
            return self.draw_disruption(key)
        if self.state.get_plan(key) is None:
            return self.draw_plan(key)
        if self.state.get_phase(key) == "estimate":
            return self.draw_estimate_entry(key)
        return entries.ReuseBatches(key, (0, 1, 2)) if self.random() < 0.1 else self.draw_batch(key)


def create_log(seed):
    generator, head, log = _Generator(seed), RecordId(), {"records": [], "checkpoints": {}}
    indices = {*generator.sample(range(1, _RECORD_COUNT), _CHECKPOINT_COUNT - 1), _RECORD_COUNT}
    for index in range(1, _RECORD_COUNT + 1):
        record = Record.create(head, model.Position(), "", [generator.draw_entry()])
        head = record.id
        apply_record(generator.state, record)
        log["records"].append(record.entries)
        if index in indices:
            log["checkpoints"][index] = {
                table.name: {key: row for key, row in table.changes.items() if row is not None}
                for table in generator.state.tables
            }
    return log


if __name__ == "__main__":
    logs = list(map(create_log, range(int(sys.argv[2]))))
    Path(sys.argv[1]).write_bytes(lzma.compress(msgspec.json.encode(logs)))
