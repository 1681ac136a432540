"""Compiles a circuit and runs one batch of it in this process."""

import json
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from qpunet.simulation.decoding.readout import extract_samples, get_bit_count
from qpunet.simulation.engine.local import run_batch
from qpunet.simulation.engine.streams import derive_batch_key
from qpunet.simulation.pipeline.compilation import CompiledConfiguration, compile_configuration
from qpunet.spec.batches import INFIDELITY_SCALE, LinkStatistics, combine_digests
from qpunet.spec.configuration import Configuration, hash_circuit_text
from qpunet.support.arrays import map_arrays

IDEAL_NETWORK = {
    "link": {"fidelity": 1, "memory_t2": "inf"},
    "qpu": {"t2": "inf", "protocol_error": 0},
}


def merge_sections(*layers):
    """Merge dictionaries of sweep-file sections. Later layers override single keys."""
    merged = {}
    for layer in layers:
        for name, value in layer.items():
            merged[name] = merged.get(name, {}) | value if isinstance(value, dict) else value
    return merged


def build_configuration(text, *layers):
    """Return the configuration of Stim `text` with the merged sweep-file sections of `layers`."""
    circuit = {"digest": hash_circuit_text(text), "name": "test.stim"}
    return Configuration.model_validate(merge_sections({"circuit": circuit}, *layers))


def compile_text(text, *layers):
    return compile_configuration(build_configuration(text, *layers), text)


def compile_plan_file(text, plan, *layers):
    plan_text = plan if isinstance(plan, str) else json.dumps({"version": 1} | plan)
    file = {"digest": hash_circuit_text(plan_text), "name": "cut.plan.json"}
    configuration = build_configuration(text, *layers, {"plan": {"file": file}})
    return compile_configuration(configuration, text, plan_file_text=plan_text.encode())


@dataclass
class Batch:
    compiled: CompiledConfiguration
    shot_count: int
    readout: dict
    records: np.ndarray
    digest: str
    statistics: LinkStatistics

    def get_samples(self, kind):
        """Return bool[shot, bit] of "measurements", "detectors" or "observables"."""
        reference = self.compiled.get_reference_sample()
        packed = extract_samples(self.readout, self.records, self.shot_count, kind, reference)
        bit_count = get_bit_count(self.readout, kind)
        return np.unpackbits(packed, axis=1, count=bit_count, bitorder="little").astype(bool)

    def get_mean(self, field):
        """Return a field of `LinkStatistics` per shot, summed over links."""
        return np.sum(getattr(self.statistics, field)) / self.shot_count

    def to_seconds(self, time, unit="sum_unit_s"):
        """Convert a summed time, or with `unit="tick_s"` a clock or a maximum."""
        return float(time) * round(self.compiled.summary[unit] * 1e12) / 10**12

    @property
    def mean_pair_fidelity(self):
        statistics = self.statistics
        return 1 - statistics.infidelity / INFIDELITY_SCALE / statistics.delivered_pair_count


def simulate_batch(compiled, shot_count, batch_index=0):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        compiled.write_programs(directory)
        batch_key = derive_batch_key(compiled.stream_key, batch_index)
        records, qpu_records, statistics = run_batch(directory, batch_key, shot_count)
        readout = map_arrays(directory / "readout.bin")
    digest = combine_digests(record.digest for record in qpu_records)
    return Batch(compiled, shot_count, readout, records, digest, statistics)
