"""The workload's configurations, and any configuration's batches, computed without a cluster."""

import hashlib
import itertools
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.decoding.readout import extract_samples
from qpunet.simulation.decoding.tally import Tallier
from qpunet.simulation.engine.local import run_batch
from qpunet.simulation.engine.streams import derive_batch_key
from qpunet.simulation.estimation.runs import Estimator
from qpunet.simulation.pipeline.compilation import (
    CompiledConfiguration,
    compile_configuration,
    write_decoder_file,
)
from qpunet.simulation.pipeline.estimation_file import write_estimation_file
from qpunet.spec.batches import INFIDELITY_SCALE, combine_digests
from qpunet.spec.configuration import Configuration, hash_circuit_text
from qpunet.spec.estimates import EstimateInputs, decide_estimate, needs_estimate
from qpunet.support.arrays import map_arrays
from qpunet.support.errors import RefusalError

BATCH_SIZE = 32_768
BATCH_COUNT = 12
ESTIMATE_PRECISION = 1.1
_MAX_CANDIDATE_COUNT = 2_000_000
"""Bounds the search for the batches of an `outcome_digest`. It is exhaustive up to 23 batches."""

_DEFAULTS = {
    "shots": BATCH_COUNT * BATCH_SIZE - 1001,
    "batch_size": BATCH_SIZE,
    "network": {"qpu_count": 4, "data_qubits": 16},
    "plan": {"partition": "graph", "remote_gate": "gate"},
}
_LOW_NOISE = {"link": {"fidelity": 0.9999}, "qpu": {"t2": "1000 s"}}
_CATALOG: dict[str, dict[str, Any]] = {
    "gate": {},
    "gate_prefix": {"shots": 7 * BATCH_SIZE + 5},
    "gate_early_stop": {"max_errors": 2000},
    "state": {"plan": {"partition": "graph", "remote_gate": "state"}},
    "ring": {"network": {"qpu_count": 5, "data_qubits": 16, "topology": "ring"}, "seed": 1},
    "cutoff": {"link": {"cutoff": "30 ms"}, "budget": {"min_pair_fidelity": 0.96}},
    "early_stop": {"max_errors": 2500, "seed": 2},
    "few_shots": _LOW_NOISE | {"shots": 300, "seed": 3},
    "estimated": _LOW_NOISE | {"shots": 2 * BATCH_SIZE, "estimate": {"precision": 1.051}},
    "over_budget": {"link": {"fidelity": 0.9}, "budget": {"min_pair_fidelity": 0.95}},
}
CONFIGURATION_NAMES = tuple(_CATALOG)

_SHARING_BATCH_SIZE = 4 * BATCH_SIZE
"""With less work, each configuration would end before the next one has its plan."""

_SHARING_DEFAULTS = {"batch_size": _SHARING_BATCH_SIZE, "shots": 10 * _SHARING_BATCH_SIZE - 1001}
_SHARING_CATALOG: dict[str, dict[str, Any]] = {
    "default_fidelity": {},
    "high_fidelity_early_stop": {"link": {"fidelity": 0.995}, "max_errors": 2000},
    "dephasing": {"qpu": {"t2": "2 s"}, "link": {"memory_t2": "500 ms"}},
    "slow_decoder": {"decoder": "bp-ensemble", "shots": _SHARING_BATCH_SIZE + 5},
    "low_fidelity_prefix": {"link": {"fidelity": 0.95}, "shots": 4 * _SHARING_BATCH_SIZE + 77},
    "low_fidelity": {"link": {"fidelity": 0.95}},
}
"""These have one timeline."""

_CATALOG |= {name: _SHARING_DEFAULTS | keys for name, keys in _SHARING_CATALOG.items()}
ENDLESS_NAME = "endless"
_CATALOG[ENDLESS_NAME] = {"shots": 10**10, "max_errors": 10**9, "seed": 4}
"""With `max_errors`, every result is a prefix."""

TOP_UP_NAMES = ("low_fidelity_prefix", "low_fidelity")
SHARING_NAMES = (*(name for name in _SHARING_CATALOG if name not in TOP_UP_NAMES), "over_budget")
_EMPTY_DETECTOR_COUNT = 24
_MEMORY_TEXT = generate_circuit_text("surface_code:rotated_memory_x", 5, 3, 0.002)
_CIRCUIT_TEXTS = dict.fromkeys(
    ("few_shots", "estimated"),
    generate_circuit_text("surface_code:rotated_memory_x", 5, 3, 2e-4)
    + "\nR 1\nM(0.009) 1\nOBSERVABLE_INCLUDE(0) rec[-1]",
)
"""The circuits that get estimates. One listed fault has nearly all of their rate, so the least
deviation of a run with listed chains decides `run_count`, whatever the random bits are."""


def get_variant(key: str) -> str:
    """Return the end of a sweep's `key`. Only sweeps of one variant can reuse each other's work."""
    return key.rpartition(":")[2]


def build_submission(key: str, names: Iterable[str]) -> dict[str, Any]:
    """Return the body of a sweep of the configurations `names`, whose name is `key`.

    The variant selects empty detectors to postselect, which changes the programs but no result.
    In half of the variants, a comment makes each sweep's circuit a new blob, which the cluster must
    make durable before it replies. In the others, sweeps also share their plans.
    """
    bits = hashlib.sha256(get_variant(key).encode()).digest()
    postselected = [index for index in range(_EMPTY_DETECTOR_COUNT) if bits[index] % 2]
    header = f"# {key if bits[-1] % 2 else get_variant(key)}\n"
    header += "DETECTOR\n" * _EMPTY_DETECTOR_COUNT
    circuits, configurations = {}, []
    for name in names:
        text = header + _CIRCUIT_TEXTS.get(name, _MEMORY_TEXT)
        circuit = {"digest": hash_circuit_text(text), "name": "memory.stim"}
        circuits[circuit["digest"]] = text
        shared = _DEFAULTS | {"circuit": circuit, "postselected_detectors": postselected}
        configurations.append(shared | _CATALOG[name])
    return {
        "name": key,
        "idempotency_key": key,
        "circuits": circuits,
        "configurations": configurations,
    }


class SearchLimitError(Exception):
    """The search for the batches of an `outcome_digest` ended without a verdict."""


class ExpectedBatch(msgspec.Struct, frozen=True):
    """One batch's digest, and its share of each of the figures that `extract_counts` returns.

    Attributes:
        sample_digest: the SHA-256 of its observable flips in Stim's `b8` format.
        infidelity: the sum over its `pair_count` delivered pairs.
    """

    digest: str
    counts: dict[str, int]
    sample_digest: str = ""
    pair_count: int = 0
    infidelity: float = 0.0


class ExpectedResults(msgspec.Struct, dict=True):
    """A configuration's outcome without faults.

    Attributes:
        batches: by index, from 0. None if the configuration is refused.
        is_ordered: whether the committed batches must always be a prefix, as with `max_errors`.
        is_complete: whether `batches` are all of the completed configuration's.
        is_recomputed: False if `batches` are those that the cluster listed at the end. Their
            counts then hold only `committed_shots`.
        estimates: the estimate after 1, 2, ... runs, up to the final one. Empty if none is needed.
        is_estimated: whether the configuration has an estimate without a request.
        may_be_superseded: whether the engine or the decoder changes during the history.
        is_endless: whether only a cancellation ends it. It may outrun `batches`.
    """

    batches: list[ExpectedBatch] | None
    is_ordered: bool = False
    min_pair_fidelity: float = 0.0
    is_complete: bool = True
    is_recomputed: bool = True
    estimates: list[dict[str, Any]] = []
    is_estimated: bool = False
    cutoff_s: float | None = None
    may_be_superseded: bool = False
    is_endless: bool = False

    def covers_shots(self, shot_count: int) -> bool:
        """Return whether a result with `shot_count` shots must consist of `batches`."""
        return not self.is_endless or shot_count <= max(self._error_sums)

    def find_batches(
        self, outcome_digest: str | None, shot_count: int, listed: frozenset[int] | None = None
    ) -> frozenset[int] | None:
        """Return the indices of the batches that `outcome_digest` covers, or None if none match.

        Args:
            listed: the batches that the cluster listed at the same `shot_count`. Committed batches
                only accumulate, so no other set can be right.

        Raises:
            SearchLimitError: there are too many sets to try, and none is `listed`.
        """
        if outcome_digest is None or not self.batches:
            return None if outcome_digest else frozenset()
        digests = [batch.digest for batch in self.batches]
        size = -(-shot_count // self.batches[0].counts["committed_shots"])
        subsets = itertools.chain(
            [sorted(listed)] if listed else [],
            _iterate_subsets(size if self.is_endless else len(digests), size),
        )
        for candidate_index, indices in enumerate(subsets):
            if candidate_index == _MAX_CANDIDATE_COUNT:
                if listed:
                    break
                raise SearchLimitError
            if combine_digests([digests[index] for index in indices]) == outcome_digest:
                return frozenset(indices)
        return None

    def has_subset(self, shot_count: int, error_count: int) -> bool:
        """Return whether some of the batches add up to `shot_count` and `error_count`."""
        error_sums = self._error_sums.get(shot_count, 0)
        return bool(error_sums >> error_count & 1 if self.is_recomputed else error_sums)

    @cached_property
    def _error_sums(self) -> dict[int, int]:
        """By shot count, an integer whose bit i says that a subset of the batches has i errors.

        With `is_ordered`, only prefixes count.
        """
        sums = {0: 1}
        for batch in self.batches or ():
            for shot_count, bits in list(sums.items())[-1 if self.is_ordered else 0 :]:
                total = shot_count + batch.counts["committed_shots"]
                sums[total] = sums.get(total, 0) | bits << batch.counts.get("errors", 0)
        return sums

    def compute_mean_fidelity(self, indices: Iterable[int]) -> float | None:
        """Return the `mean_pair_fidelity` of the batches `indices`, or None without a pair."""
        batches = [(self.batches or [])[index] for index in indices]
        pair_count = sum(batch.pair_count for batch in batches)
        return 1 - sum(batch.infidelity for batch in batches) / pair_count if pair_count else None

    def sum_counts(self, indices: Iterable[int]) -> dict[str, int]:
        """Return the nonzero counts of a result that covers the batches `indices`."""
        counts: dict[str, int] = {}
        for index in indices:
            for name, count in (self.batches or [])[index].counts.items():
                counts[name] = counts.get(name, 0) + count
        return {name: count for name, count in counts.items() if count}


def _iterate_subsets(count: int, size: int) -> Iterator[list[int]]:
    """Yield the subsets of `range(count)` with `size` members, those nearest to a prefix first."""
    for stop in range(size, count + 1):
        for gaps in itertools.combinations(reversed(range(stop - 1)), stop - size):
            yield [index for index in range(stop) if index not in gaps]


def extract_counts(result: Mapping[str, Any]) -> dict[str, int]:
    """Return the nonzero figures of a configuration's result that are sums over its batches."""
    names = ("committed_shots", "committed_batches", "errors", "detection_events")
    counts = {name: result[name] for name in names}
    counts["observable_errors"] = sum(result["observable_errors"])
    for name in ("ebits", "attempts", "expired_pairs"):
        counts[name] = round((result[f"{name}_per_shot"] or 0) * result["committed_shots"])
    return {name: count for name, count in counts.items() if count}


def _run_batches(
    compiled: CompiledConfiguration, directory: Path, batch_count: int
) -> list[ExpectedBatch]:
    configuration, batch_size = compiled.configuration, compiled.batch_size
    compiled.write_programs(directory)
    write_decoder_file(compiled.build_decoder_model(), directory)
    readout = map_arrays(directory / "readout.bin")
    tallier = Tallier(readout, map_arrays(directory / "decoder.bin"))
    batches: list[ExpectedBatch] = []
    for index in range(batch_count):
        shot_count = min(batch_size, configuration.shots - index * batch_size)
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
        sample_digest = hashlib.sha256(samples.tobytes()).hexdigest()
        pair_sums = links.delivered_pair_count, links.infidelity / INFIDELITY_SCALE
        batches.append(ExpectedBatch(digest, counts, sample_digest, *pair_sums))
        error_count = sum(batch.counts["errors"] for batch in batches)
        if configuration.max_errors and error_count >= configuration.max_errors:
            break
    return batches


def _run_estimate(
    compiled: CompiledConfiguration, directory: Path, batches: list[ExpectedBatch]
) -> list[dict[str, Any]]:
    errors, shots = (sum(b.counts[name] for b in batches) for name in ("errors", "committed_shots"))
    options = compiled.configuration.estimate
    if not (options or needs_estimate(errors, shots, ESTIMATE_PRECISION)):
        return []
    write_estimation_file(compiled, directory)
    inputs = EstimateInputs(
        precision=options.precision if options else ESTIMATE_PRECISION,
        errors=errors,
        kept_shots=shots,
    )
    estimator, runs, documents = Estimator(directory), [], []
    for index in itertools.count():
        runs.append(estimator.execute_run(compiled.stream_key, index))
        is_finished, _, document = decide_estimate(runs, inputs)
        documents.append(document)
        if is_finished:
            break
    return documents


def compute_expected_results(
    configuration: Configuration,
    circuit_text: str | None,
    batch_count: int,
    with_estimate: bool = False,
) -> ExpectedResults:
    """Plan `configuration` and run its first `batch_count` batches, in this process."""
    try:
        compiled = compile_configuration(configuration, circuit_text)
    except RefusalError:
        return ExpectedResults(None)
    with tempfile.TemporaryDirectory() as directory:
        batches = _run_batches(compiled, Path(directory), batch_count)
        estimates = _run_estimate(compiled, Path(directory), batches) if with_estimate else []
    return ExpectedResults(
        batches,
        is_ordered=configuration.max_errors is not None,
        min_pair_fidelity=configuration.budget.min_pair_fidelity or 0.0,
        is_complete=batch_count * compiled.batch_size >= configuration.shots,
        estimates=estimates,
        is_estimated=configuration.estimate is not None,
        cutoff_s=configuration.link.cutoff,
    )


def compute_catalog_expected_results(name: str, endless_shot_count: int = 1) -> ExpectedResults:
    """Return those of the configuration `name`, or of `endless_shot_count` shots of the endless."""
    submission = build_submission("expected_results", [name])
    configuration = Configuration.model_validate(submission["configurations"][0])
    [circuit_text] = submission["circuits"].values()
    if name == ENDLESS_NAME:
        batch_count = -(-endless_shot_count // BATCH_SIZE)
        prefix = compute_expected_results(configuration, circuit_text, batch_count)
        return msgspec.structs.replace(prefix, is_endless=True)
    batch_count = -(-configuration.shots // submission["configurations"][0]["batch_size"])
    return compute_expected_results(configuration, circuit_text, batch_count, with_estimate=True)


def load_expected_results_by_name(path: Path) -> dict[str, ExpectedResults]:
    """Return each configuration's expected results from `path`, computing it if it is missing."""
    if not path.exists():
        expected_results_by_name = {
            name: compute_catalog_expected_results(name) for name in _CATALOG
        }
        path.write_bytes(msgspec.json.encode(expected_results_by_name))
    return msgspec.json.decode(path.read_bytes(), type=dict[str, ExpectedResults])
