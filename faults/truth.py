"""The workload's configurations, and their fault-free batches, computed without a cluster."""

import hashlib
import itertools
import tempfile
from collections.abc import Iterable, Mapping
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec

from qpunet.arrays import map_arrays
from qpunet.circuit.generators import generate_circuit_text
from qpunet.compiler.pipeline import (
    CompiledConfiguration,
    compile_configuration,
    write_decoder_file,
)
from qpunet.decoding.readout import extract_samples
from qpunet.decoding.tally import Tallier
from qpunet.engine.local import run_batch
from qpunet.engine.streams import derive_batch_key
from qpunet.errors import RefusalError
from qpunet.spec.batches import combine_digests
from qpunet.spec.configuration import Configuration, hash_circuit_text

BATCH_SIZE = 32_768
BATCH_COUNT = 12
"""Small enough to tabulate the digest of every subset of a configuration's batches."""

_DEFAULTS = {
    "shots": BATCH_COUNT * BATCH_SIZE - 1001,
    "batch_size": BATCH_SIZE,
    "network": {"qpu_count": 4, "data_qubits": 16},
    "plan": {"partition": "graph", "remote_gate": "gate"},
}
_CATALOG: dict[str, dict[str, Any]] = {
    "gate": {},
    "state": {"plan": {"partition": "graph", "remote_gate": "state"}},
    "ring": {"network": {"qpu_count": 5, "data_qubits": 16, "topology": "ring"}, "seed": 1},
    "cutoff": {"link": {"cutoff": "30 ms"}, "budget": {"min_pair_fidelity": 0.96}},
    "early_stop": {"max_errors": 2500, "seed": 2},
    "over_budget": {"link": {"fidelity": 0.9}, "budget": {"min_pair_fidelity": 0.95}},
}
CONFIGURATION_NAMES = tuple(_CATALOG)
_CIRCUIT_TEXT = generate_circuit_text("surface_code:rotated_memory_x", 5, 3, 0.002)


def build_submission(key: str, names: Iterable[str]) -> dict[str, Any]:
    """Return the body of a sweep of the configurations `names`, whose name is `key`.

    A comment makes its circuit a new blob, which the cluster must make durable before it replies.
    """
    text = f"# {key}\n{_CIRCUIT_TEXT}"
    circuit = {"digest": hash_circuit_text(text), "name": "memory.stim"}
    return {
        "name": key,
        "idempotency_key": key,
        "circuits": {circuit["digest"]: text},
        "configurations": [_DEFAULTS | _CATALOG[name] | {"circuit": circuit} for name in names],
    }


class BatchTruth(msgspec.Struct, frozen=True):
    """One batch's digest, and its share of each of the figures that `extract_counts` returns.

    Attributes:
        sample_digest: the SHA-256 of its observable flips in Stim's `b8` format.
    """

    digest: str
    counts: dict[str, int]
    sample_digest: str = ""


class Truth(msgspec.Struct, dict=True):
    """A configuration's outcome without faults.

    Attributes:
        batches: those of the completed configuration, by index. None if it is refused.
        is_ordered: whether the committed batches must always be a prefix, as with `max_errors`.
    """

    batches: list[BatchTruth] | None
    is_ordered: bool = False
    min_pair_fidelity: float = 0.0

    @cached_property
    def subsets(self) -> dict[str | None, frozenset[int]]:
        """The batch indices that each possible `outcome_digest` covers."""
        digests = [batch.digest for batch in self.batches or ()]
        subsets: dict[str | None, frozenset[int]] = {None: frozenset()}
        for size in range(1, len(digests) + 1):
            for indices in itertools.combinations(range(len(digests)), size):
                subsets[combine_digests(digests[index] for index in indices)] = frozenset(indices)
        return subsets

    @cached_property
    def shot_and_error_counts(self) -> set[tuple[int, int | None]]:
        """The `committed_shots` and `errors` of every subset of the batches."""
        sums = map(self.sum_counts, self.subsets.values())
        return {(counts.get("committed_shots", 0), counts.get("errors", 0)) for counts in sums}

    def sum_counts(self, indices: Iterable[int]) -> dict[str, int]:
        """Return the nonzero counts of a result that covers the batches `indices`."""
        counts: dict[str, int] = {}
        for index in indices:
            for name, count in (self.batches or [])[index].counts.items():
                counts[name] = counts.get(name, 0) + count
        return {name: count for name, count in counts.items() if count}


def extract_counts(result: Mapping[str, Any]) -> dict[str, int]:
    """Return the nonzero figures of a configuration's result that are sums over its batches."""
    names = ("committed_shots", "committed_batches", "errors", "detection_events")
    counts = {name: result[name] for name in names}
    counts["observable_errors"] = sum(result["observable_errors"])
    for name in ("ebits", "attempts", "expired_pairs"):
        counts[name] = round((result[f"{name}_per_shot"] or 0) * result["committed_shots"])
    return {name: count for name, count in counts.items() if count}


def _run_batches(compiled: CompiledConfiguration, directory: Path) -> list[BatchTruth]:
    configuration = compiled.configuration
    compiled.write_programs(directory)
    write_decoder_file(compiled.build_decoder_model(), directory)
    readout = map_arrays(directory / "readout.bin")
    tallier = Tallier(readout, map_arrays(directory / "decoder.bin"))
    batches: list[BatchTruth] = []
    for index in range(BATCH_COUNT):
        shot_count = min(BATCH_SIZE, configuration.shots - index * BATCH_SIZE)
        batch_key = derive_batch_key(compiled.stream_key, index)
        records, qpu_records, links = run_batch(directory, batch_key, shot_count)
        tally = tallier.tally(records, shot_count)
        counts = {
            "committed_shots": shot_count,
            "committed_batches": 1,
            "errors": tally.errors,
            "detection_events": sum(tally.qpu_detection_events),
            "observable_errors": sum(tally.observable_errors),
            "ebits": sum(links.link_ebit_count),
            "attempts": sum(links.link_attempt_count),
            "expired_pairs": sum(links.link_expired_count),
        }
        digest = combine_digests(record.digest for record in qpu_records)
        samples = extract_samples(readout, records, shot_count, "observables")
        batches.append(BatchTruth(digest, counts, hashlib.sha256(samples.tobytes()).hexdigest()))
        error_count = sum(batch.counts["errors"] for batch in batches)
        if configuration.max_errors and error_count >= configuration.max_errors:
            break
    return batches


def _compute_truth(name: str) -> Truth:
    submission = build_submission("truth", [name])
    configuration = Configuration.model_validate(submission["configurations"][0])
    try:
        compiled = compile_configuration(configuration, *submission["circuits"].values())
    except RefusalError:
        return Truth(None)
    with tempfile.TemporaryDirectory() as directory:
        batches = _run_batches(compiled, Path(directory))
    is_ordered = configuration.max_errors is not None
    return Truth(batches, is_ordered, configuration.budget.min_pair_fidelity or 0.0)


def load_truths(path: Path) -> dict[str, Truth]:
    """Return each configuration's truth from `path`, which is computed first if it is missing."""
    if not path.exists():
        truths = {name: _compute_truth(name) for name in CONFIGURATION_NAMES}
        path.write_bytes(msgspec.json.encode(truths))
    return msgspec.json.decode(path.read_bytes(), type=dict[str, Truth])
