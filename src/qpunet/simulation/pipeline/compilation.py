"""The compiler's entry points: from a configuration to its plan and its node programs."""

import operator
import threading
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import numpy as np
import stim
import xxhash

from qpunet.simulation.circuit.annotations import read_annotations
from qpunet.simulation.circuit.coordinates import find_qubit_coordinates
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.circuit.products import sort_products
from qpunet.simulation.circuit.result_order import read_result_order
from qpunet.simulation.compiler.batch_size import (
    check_batch_sums,
    choose_batch_size,
    estimate_cpu_seconds,
    limit_batch_size,
)
from qpunet.simulation.compiler.cache import StageCache, call_cached
from qpunet.simulation.compiler.evaluation import evaluate_routing
from qpunet.simulation.compiler.export import export_circuit, format_circuit
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.lowering.frame_lowering import get_record_rows
from qpunet.simulation.compiler.lowering.sampling_files import (
    SamplingFiles,
    hash_timeline,
    hash_to_key,
    lower_sampling_files,
)
from qpunet.simulation.compiler.program_files import (
    compute_program_digest,
    hash_sampling_files,
    list_program_files,
)
from qpunet.simulation.compiler.schedule.user_policy import resolve_options
from qpunet.simulation.compiler.serialized_plans import deserialize_plan, serialize_plan
from qpunet.simulation.compiler.summary import summarize_plan
from qpunet.simulation.compiler.verifier import verify_plan
from qpunet.simulation.decoding.cost import DecoderCost, estimate_decoder_cost
from qpunet.simulation.decoding.decoders import check_installed
from qpunet.simulation.decoding.models import (
    add_lookup_tables,
    build_decoder_model,
    get_decoder_name,
)
from qpunet.simulation.decoding.readout import build_readout, resolve_postselection
from qpunet.simulation.error_model.detector_model import ErrorModel, build_model_in_stages
from qpunet.simulation.estimation.prediction import Prediction, predict_errors
from qpunet.simulation.pipeline.input_analysis import InputAnalysis
from qpunet.simulation.planner.plan_files.reader import read_plan_file, select_unlisted_links
from qpunet.simulation.planner.plan_files.writer import write_plan_file
from qpunet.simulation.planner.selection import Planner, SelectedPlan
from qpunet.spec.configuration import Configuration, GeneratedCircuit, hash_circuit_text
from qpunet.spec.decoder_options import DECODERS_WITHOUT_HERALDS
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.plan_summary import PlanSummary
from qpunet.support.arrays import Array, pack_arrays, unpack_arrays, write_arrays
from qpunet.support.errors import RefusalError
from qpunet.support.paths import create_directory
from qpunet.support.threads import ThreadPool, locked_property


@dataclass(frozen=True)
class CompiledConfiguration:
    """A configuration with its plan. Everything else is derived on first use.

    Attributes:
        search_result: as `share_search` gets it; None for a serialized plan or a plan file.
        thread_count: the most threads that `build_outputs` uses.
        call_cache_directory: the `directory` of `call_cached`.
    """

    configuration: Configuration
    circuit: Circuit
    plan: SelectedPlan
    circuit_text: str | bytes
    input_analysis: InputAnalysis
    search_result: bytes | None = None
    thread_count: int = 1
    call_cache_directory: Path | None = None
    engine_version: int = ENGINE_VERSION

    @property
    def qpu_count(self) -> int:
        return self.configuration.network.qpu_count

    @property
    def batch_size(self) -> int:
        return self.configuration.batch_size or limit_batch_size(
            choose_batch_size(self.circuit, self._decoder_cost),
            self.plan.evaluation.erasures.herald_count,
        )

    @property
    def qpu_record_counts(self) -> tuple[int, ...]:
        return tuple(np.bincount(self._record_qpus, minlength=self.qpu_count).tolist())

    @locked_property
    def summary(self) -> PlanSummary:
        """The plan's cost and predictions, as JSON values."""
        evaluation, cost = self.plan.evaluation, self._decoder_cost
        return self._plan_summary | {
            "objective": self.plan.objective,
            "predicted_error_rate": self._prediction.error_rate,
            "lowered_distance": self._prediction.lowered_distance,
            "decoder_requested": self.configuration.decoder,
            "decoder": get_decoder_name(self.decoder_model) if cost else None,
            "cpu_s_per_shot": estimate_cpu_seconds(
                evaluation.distributed.circuit,
                evaluation.erasures.event_count,
                evaluation.pilot.attempt_means,
                cost,
            ),
            "batch_size": self.batch_size,
            "stream_batch_size": self._stream_batch_size,
            "timeline_digest": self.timeline_digest,
            "alternatives": self.plan.alternatives,
        }

    @locked_property
    def serialized_plan(self) -> bytes:
        """The decisions that `compile_configuration` needs to rebuild the same programs."""
        return serialize_plan(self.plan.routing, self.plan.options, self.plan.objective)

    @locked_property
    def program_digest(self) -> str:
        """The digest of every program file."""
        return compute_program_digest(self._sampling_digest, self._readout_file)

    @property
    def stream_key(self) -> int:
        """The key of all random streams. Decoder, postselection and shot count do not affect it."""
        return self._sampling_files.key ^ hash_to_key(self._seed_parameters)

    @locked_property
    def timeline_digest(self) -> str:
        """Equal for configurations whose shots have the same waits."""
        digest = hash_timeline(self.plan.evaluation.pilot)
        return xxhash.xxh3_128_hexdigest(digest + self._seed_parameters)

    def build_outputs(self, *consumers: Callable[[], object]) -> None:
        """Build the programs, the decoder model and the summary, concurrently with `consumers`."""
        names = ["program_digest", "_decoder_cost", "_prediction", "_plan_summary"]
        names += ["serialized_plan", "timeline_digest"]
        steps: list[Callable[[], object]] = [
            *consumers,
            *(partial(getattr, self, name) for name in names),
        ]
        ThreadPool(self.thread_count).map_items(operator.call, steps)

    def count_program_bytes(self) -> int:
        """Return the size of the files of `write_programs`."""
        contents = [*self._sampling_files.contents, self._readout_file]
        return sum(memoryview(content).nbytes for content in contents)

    def write_programs(self, directory: Path) -> None:
        """Write `link.bin`, `readout.bin` and each QPU's `qpu-<index>.bin`."""
        create_directory(directory)
        contents = [*self._sampling_files.contents, self._readout_file]
        for name, content in zip(list_program_files(self.qpu_count), contents, strict=True):
            (directory / name).write_bytes(content)

    @locked_property
    def decoder_model(self) -> dict[str, Array]:
        """The decoder's arrays, which may not rebuild bit for bit on another machine.

        Raises:
            RefusalError: the decoder cannot represent the circuit's errors.
        """
        distributed = self.plan.evaluation.distributed.circuit
        return build_decoder_model(
            self.configuration.decoder,
            distributed,
            partial(self.export, should_order_faults=False),
            self.circuit,
            input_text=self.circuit_text,
            options=self.configuration.decoder_options,
            check_matchable=lambda _: self.input_analysis.is_matchable,
            get_parts=lambda: self._error_model,
        )

    def build_decoder_model(self) -> bytes:
        """Return `decoder_model` as it is stored.

        Raises:
            RefusalError: as `decoder_model`, or the decoder is not installed.
        """
        check_installed(self.decoder_model)
        return pack_arrays(self.decoder_model)

    def export(self, *, should_order_faults: bool = True) -> str:
        """Return the distributed circuit as Stim text. See `export_circuit`."""
        annotations = read_annotations(self.circuit_text)
        return export_circuit(
            self.plan.evaluation.noisy,
            self.circuit,
            annotations,
            should_order_faults=should_order_faults,
        )

    def export_plan(self, *, resolve_policy: bool = False) -> str:
        """Return the plan file that reproduces the plan, optionally with its order and timers."""
        options, evaluation = self.plan.options, self.plan.evaluation
        if resolve_policy:
            options = resolve_options(
                options, evaluation.protocols, evaluation.graph, evaluation.policy
            )
        routing = self.plan.routing
        if self.configuration.link.purification_rounds == "auto":  # 0 rounds are a choice too.
            links = select_unlisted_links(evaluation.routes.links, routing.purification)
            rows = np.vstack([routing.purification, np.pad(links, ((0, 0), (0, 1)))])
            routing = replace(routing, purification=rows)
        return write_plan_file(self.circuit, routing, options)

    def get_reference_sample(self) -> Array:
        """Return one noiseless result of every measurement, which records are flips against."""
        sample: Array = stim.Circuit(format_circuit(self.circuit)).reference_sample()
        return sample.take(self._result_order)

    @locked_property
    def _result_order(self) -> Array:
        return read_result_order(self.circuit_text, self.circuit.measurement_count)

    @locked_property
    def _plan_summary(self) -> PlanSummary:
        summary = summarize_plan(self.circuit, self.plan.evaluation, self.plan.options)
        coordinates = find_qubit_coordinates(self.circuit_text, self.circuit.qubit_labels)
        if not isinstance(self.configuration.circuit, GeneratedCircuit):
            is_known = self.plan.objective == "accuracy" and len(self.circuit.observables) > 0
            summary["has_other_basis"] = is_known or self.input_analysis.has_other_basis
        return summary | {"qubit_coordinates": coordinates}

    @locked_property
    def _prediction(self) -> Prediction:
        evaluation = self.plan.evaluation
        if evaluation.erasures.failure_rates.any():  # Walks assume independent faults.
            return Prediction()
        return predict_errors(
            evaluation.distributed.circuit,
            self.circuit,
            lambda _: self.input_analysis.distances,
            uses_heralds=self.configuration.decoder not in DECODERS_WITHOUT_HERALDS,
            get_parts=lambda: self._error_model,
        )

    @locked_property
    def _error_model(self) -> ErrorModel:
        """The pairs' errors come last, so that other fidelities share the rest."""
        distributed, _, pair_positions = self.plan.evaluation.noisy
        pair_rows = np.unique(distributed.circuit.operations["argument"][pair_positions])
        call = partial(call_cached, self.call_cache_directory)
        return build_model_in_stages(distributed.circuit, pair_rows, call)

    @locked_property
    def _decoder_cost(self) -> DecoderCost | None:
        """None if the decoder refuses the circuit, which can still be exported and sampled."""
        try:
            return estimate_decoder_cost(self.decoder_model)
        except RefusalError:
            return None

    @property
    def _stream_batch_size(self) -> int:
        """A decoder that lowers the default batch size does not change the random streams."""
        return self.configuration.batch_size or choose_batch_size(self.circuit)

    @property
    def _seed_parameters(self) -> bytes:
        return f"{self.engine_version} {self.configuration.seed} {self._stream_batch_size}".encode()

    @property
    def _record_qpus(self) -> Array:
        """The QPU of each output record of the input, and then of each herald."""
        protocols, erasures = self.plan.evaluation.protocols, self.plan.evaluation.erasures
        qpus = protocols.record_qpus[: self.circuit.output_record_count]
        return np.append(qpus, erasures.list_herald_qpus(protocols))

    @locked_property
    def _sampling_files(self) -> SamplingFiles:
        return lower_sampling_files(
            self.plan.evaluation, self.call_cache_directory, self.thread_count
        )

    @locked_property
    def _sampling_digest(self) -> bytes:
        return hash_sampling_files(self._sampling_files.contents)

    @locked_property
    def _readout_file(self) -> bytes:
        readout = build_readout(
            self.circuit,
            get_record_rows(self._record_qpus, self.qpu_count)[0],
            self._record_qpus,
            self.qpu_count,
            self.configuration.postselected_detectors,
            self.get_reference_sample,
            self._result_order,
        )
        return pack_arrays(readout)


def write_decoder_file(model: bytes, directory: Path, thread_count: int = 1) -> None:
    """Write `decoder.bin` from a result of `CompiledConfiguration.build_decoder_model`."""
    arrays = add_lookup_tables(unpack_arrays(bytearray(model)), thread_count)
    with (directory / "decoder.bin").open("wb") as file:
        write_arrays(file, arrays)


def get_circuit_text(configuration: Configuration, stored_text: str | bytes | None) -> str | bytes:
    """Return the Stim text of the generated circuit, or else `stored_text`."""
    source = configuration.circuit
    if isinstance(source, GeneratedCircuit):
        return generate_circuit_text(**source.model_dump())
    if stored_text is None:
        raise ValueError("circuit_text is None, but configuration.circuit is a stored circuit")
    return stored_text


def export_serialized_plan(
    configuration: Configuration, circuit_text: str | bytes | None, serialized_plan: bytes
) -> str:
    """Return the plan file of `serialized_plan`, without checking it against the hardware."""
    routing, options, _ = deserialize_plan(serialized_plan)
    circuit = parse_circuit(get_circuit_text(configuration, circuit_text))
    return write_plan_file(circuit, routing, options)


def run_search(
    configuration: Configuration,
    circuit_text: str | bytes | None,
    cache_directory: Path | None = None,
    *,
    thread_count: int = 1,
) -> bytes:
    """Return the `search_result` for every configuration with the same search key.

    The arguments and errors are those of `compile_configuration`.
    """
    circuit_text = get_circuit_text(configuration, circuit_text)
    cache = StageCache(cache_directory, hash_circuit_text(circuit_text))
    planner = Planner(
        parse_circuit(circuit_text), circuit_text, cache, ThreadPool(thread_count), None
    )
    planner.run_search(configuration)
    return planner.search_results.serialize()


def compile_configuration(
    configuration: Configuration,
    circuit_text: str | bytes | None,
    cache_directory: Path | None = None,
    serialized_plan: bytes | None = None,
    plan_file_text: bytes | None = None,
    *,
    search_result: bytes | None = None,
    thread_count: int = 1,
    share_search: Callable[[bytes], object] | None = None,
    should_verify: bool = True,
    call_cache_directory: Path | None = None,
) -> CompiledConfiguration:
    """Plan a configuration. The result depends on nothing but `configuration` and its circuit.

    Args:
        circuit_text: the Stim text of a stored circuit; None for a generated one.
        cache_directory: where stages are shared with other configurations.
        serialized_plan: an earlier result's `serialized_plan`, which replaces the search for a
            plan.
        plan_file_text: the text of `configuration.plan.file`.
        search_result: from `run_search`. It is ignored unless it is that of the same search.
        thread_count: the most threads to use.
        share_search: gets the result of `run_search` as soon as the search ends.
        should_verify: if false, the caller runs `verify_plan`, or compares `program_digest` with
            that of a verified plan.
        call_cache_directory: the `directory` of `call_cached`; by default in `cache_directory`.

    Raises:
        InvalidInputError: the circuit is malformed, or the configuration does not match it.
        RefusalError: no plan fits the network and the budget.
    """
    circuit_text = get_circuit_text(configuration, circuit_text)
    circuit = parse_circuit(circuit_text)
    resolve_postselection(configuration.postselected_detectors, len(circuit.detectors))
    call_cache_directory = call_cache_directory or (cache_directory and cache_directory / "calls")
    pool, used_search_result = ThreadPool(thread_count), None
    input_analysis = InputAnalysis(circuit, call_cache_directory)
    if thread_count > 1 and configuration.decoder == "auto" and len(circuit.observables):
        # The first steps of planning are serial, and so are those of the decoder's model.
        threading.Thread(target=input_analysis.precompute_matchability).start()

    def create_planner() -> Planner:
        cache = StageCache(cache_directory, hash_circuit_text(circuit_text), call_cache_directory)
        return Planner(circuit, circuit_text, cache, pool, search_result)

    if serialized_plan is None and configuration.plan.file:
        if plan_file_text is None:
            raise ValueError("plan_file_text is None, but configuration.plan.file is set")
        plan = read_plan_file(
            plan_file_text,
            circuit,
            configuration,
            Hardware.from_configuration(configuration),
            lambda placement: create_planner().choose_purification(configuration, placement),
        )
    elif serialized_plan is None:
        planner = create_planner()
        if share_search:
            planner.run_search(configuration)
            share_search(planner.search_results.serialize())
        plan = planner.choose_plan(configuration)
        used_search_result = planner.search_results.serialize()
    else:
        routing, options, objective = deserialize_plan(serialized_plan)
        sorted_circuit = sort_products(circuit, routing.placement)
        hardware = Hardware.from_configuration(configuration)
        evaluation = evaluate_routing(
            sorted_circuit, routing, hardware, options, call_cache_directory, pool
        )
        plan = SelectedPlan(routing, options, evaluation, [], objective)
    if should_verify:
        verify_plan(plan.evaluation)
    check_batch_sums(configuration.batch_size or choose_batch_size(circuit), plan.evaluation.pilot)
    return CompiledConfiguration(
        configuration,
        circuit,
        plan,
        circuit_text,
        input_analysis,
        used_search_result,
        thread_count,
        call_cache_directory,
    )
