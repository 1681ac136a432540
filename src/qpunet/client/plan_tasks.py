"""Plans one configuration without a cluster."""

from pathlib import Path
from typing import cast

from qpunet.analysis.output_files import write_output_file
from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.models import get_decoder_name
from qpunet.simulation.decoding.timing import measure_decoder_seconds
from qpunet.simulation.error_model.distance import compute_distance
from qpunet.simulation.pipeline.compilation import (
    compile_configuration,
    get_circuit_text,
    run_search,
)
from qpunet.simulation.pipeline.suggestions import list_suggestions
from qpunet.spec.aliases import Document
from qpunet.spec.configuration import Configuration
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.result_schema import ConfigurationResult
from qpunet.spec.results import build_configuration_result
from qpunet.support.errors import InvalidInputError, RefusalError

_MAX_EARLY_OPERATION_COUNT = 200_000


def search_small_circuit(
    configuration: Configuration, circuit_text: bytes | None, cache_directory: Path
) -> None:
    """Fill the plan cache. A large circuit is left to the cluster, which gives it threads."""
    text = get_circuit_text(configuration, circuit_text)
    if len(parse_circuit(text).operations) <= _MAX_EARLY_OPERATION_COUNT:
        run_search(configuration, text, cache_directory)


def _find_distances(circuits: dict[str, Circuit]) -> Document:
    """Return each circuit's distance by its key, or None and the `reason` for that."""
    distances: Document = {"reason": None}
    for key, circuit in circuits.items():
        try:
            distances[key] = compute_distance(circuit)
        except RefusalError as error:
            distances |= {key: None, "reason": str(error)}
    return distances


def plan_configuration(
    index: int,
    configuration: Configuration,
    circuit_text: bytes | None,
    plan_file_text: bytes | None,
    *,
    cache_directory: Path,
    with_distance: bool,
    with_suggestions: bool,
    write_plan: Path | None,
    resolve_policy: bool,
    thread_count: int,
) -> ConfigurationResult:
    """Return a result in which the pilot run's predictions stand in for measured figures."""
    try:
        compiled = compile_configuration(
            configuration,
            circuit_text,
            cache_directory,
            plan_file_text=plan_file_text,
            thread_count=thread_count,
        )
        decoder = get_decoder_name(compiled.decoder_model)
    except RefusalError as error:
        return build_configuration_result(index, configuration, "refused", str(error))
    except InvalidInputError as error:
        raise InvalidInputError(f"configuration {index}: {error}") from None
    if write_plan:
        write_output_file(write_plan, compiled.export_plan(resolve_policy=resolve_policy))
    plan, distributed = compiled.summary.copy(), compiled.plan.evaluation.distributed.circuit
    model, observable_count = compiled.decoder_model, len(compiled.circuit.observables)
    if shot_s := measure_decoder_seconds(model, observable_count, compiled.write_programs):
        plan["cpu_s_per_shot"] = plan["cpu_s_per_shot"] | {"decoding": shot_s}
    if with_suggestions:
        plan["suggestions"] = list_suggestions(compiled, cache_directory)
    if with_distance:
        plan["circuit_distance"] = _find_distances(
            {"before": compiled.circuit, "after": distributed}
        )
    result = build_configuration_result(
        index, configuration, "completed", plan=plan, decoder=decoder, engine_version=ENGINE_VERSION
    )
    predictions = {key: value for key, value in plan["predicted"].items() if key in result}
    return cast(ConfigurationResult, {**result, **predictions})
