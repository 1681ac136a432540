"""Entries of the reference configuration's size, for the benchmarks of the ledger."""

import random
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from benchmarks.cluster.simulated_executor import build_samples, perturb_result
from qpunet.control.ledger.entries import CommitBatches, CommitPlan, SubmitSweep
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationSpec, Plan
from qpunet.spec.batch_sums import BatchSums
from qpunet.spec.batches import BatchResult
from qpunet.spec.configuration import Configuration
from tests.support.ledger_cluster import LedgerCluster

SWEEP_SIZE = 300


@dataclass
class Workload:
    """Entries that have the reference configuration's size."""

    spec: ConfigurationSpec
    plan: Plan
    decoder_model: bytes
    result: BatchResult

    def create_sweep(self, name: str, size: int = 1, shots: int = 10**12) -> SubmitSweep:
        return SubmitSweep("user", name, name, [replace(self.spec, shots=shots)] * size)

    def create_batch(self, key: ConfigurationKey, index: int) -> CommitBatches:
        sums = BatchSums.from_result(index, perturb_result(self.result))
        return CommitBatches(key, self.plan.program_digest, sums)

    def create_family_plan(self) -> Plan:
        """Return a plan with another partition, as a new search finds it."""
        summary = msgspec.json.decode(self.plan.summary_json)
        for name in ("partition", "qpus", "links"):
            offset = random.randrange(len(summary[name]))
            summary[name] = summary[name][offset:] + summary[name][:offset]
        serialized_plan = random.randbytes(len(self.plan.serialized_plan))
        summary_json = msgspec.json.encode(summary).decode()
        return replace(self.plan, serialized_plan=serialized_plan, summary_json=summary_json)

    async def start_configuration(self, cluster: LedgerCluster) -> ConfigurationKey:
        sweep = self.create_sweep("main")
        await cluster.append(0, sweep)
        key = ConfigurationKey(sweep.sweep_id, 0)
        await cluster.append(0, CommitPlan(key, self.plan), [self.decoder_model])
        return key


def build_workload(directory: Path, plan_options: dict[str, str]) -> Workload:
    generator = "surface_code:rotated_memory_x"
    values = {
        "circuit": {"generator": generator, "distance": 31, "rounds": 54, "noise": 0.001},
        "network": {"qpu_count": 64},
        "qpu": {"t2": "60 s"},
        "plan": plan_options,
    }
    configuration = Configuration.model_validate(values)
    spec = ConfigurationSpec(configuration.model_dump_json(), configuration.shots)
    return Workload(spec, *build_samples(configuration, directory))
