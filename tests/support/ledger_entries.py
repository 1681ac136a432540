"""Entries for ledger tests."""

import functools
import random

from msgspec.structs import replace

from qpunet.control.ledger.entries import CommitBatches, CommitPlan, SubmitSweep
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationSpec, Plan
from qpunet.spec.batch_sums import BatchSums
from qpunet.spec.batches import BatchResult, LinkStatistics, QpuRecord, Tally
from qpunet.support.network.compression import compute_digest

BATCH_SIZE = 100
PROGRAM_DIGEST = "program"


def create_sweep(
    name, *, shots=1000, max_errors=None, configuration_count=1, circuit=None, **fields
):
    digest = compute_digest(circuit) if circuit else None
    spec = ConfigurationSpec("{}", shots, max_errors, digest, **fields)
    return SubmitSweep("alice", name, name, [spec] * configuration_count)


def create_large_sweep(name, size_bytes, **options):
    """Return a sweep that has somewhat more than `size_bytes` when it is compressed."""
    sweep, text = create_sweep(name, **options), random.Random(name).randbytes(size_bytes).hex()
    spec = replace(sweep.configurations[0], configuration_json=f'{{"label":"{text}"}}')
    return replace(sweep, configurations=[spec])


def get_key(sweep, index=0):
    return ConfigurationKey(sweep.sweep_id, index)


def create_plan(
    key, *, decoder=None, qpu_count=2, serialized_plan=b"serialized_plan", reuse_key=None
):
    digest = compute_digest(decoder) if decoder else None
    return CommitPlan(
        key,
        Plan(
            serialized_plan,
            "{}",
            PROGRAM_DIGEST,
            1,
            7,
            BATCH_SIZE,
            qpu_count,
            digest,
            reuse_key,
            reuse_key,
        ),
    )


def create_result(key, index, *, shot_count=BATCH_SIZE, errors=1, qpu_count=2, seed=0, duration=1):
    generator = random.Random(f"{key}/{index}/{seed}")
    records = [QpuRecord(generator.randbytes(16).hex(), shot_count, 2) for _ in range(qpu_count)]
    tally = Tally(shot_count, errors=errors)
    return BatchResult(shot_count, records, LinkStatistics(duration=duration), tally)


def wrap_results(key, results, **fields):
    """Return one entry for `results`, which maps ascending indices to `BatchResult`s."""
    sums = functools.reduce(BatchSums.merge, map(BatchSums.from_result, results, results.values()))
    return CommitBatches(key, PROGRAM_DIGEST, sums, **fields)


def create_batch(key, index, **options):
    return wrap_results(key, {index: create_result(key, index, **options)})


def get_digest(entry):
    [batch] = entry.sums.batches
    return batch.shot_digest
