"""Finds the settings that the planner may not change by itself, but that would lower the errors."""

import contextlib
from pathlib import Path

from qpunet.simulation.circuit.alternation import alternate_rounds
from qpunet.simulation.estimation.prediction import measure_distances, predict_error_rate
from qpunet.simulation.pipeline.compilation import CompiledConfiguration, compile_configuration
from qpunet.simulation.planner.selection import update_section
from qpunet.spec.aliases import Document
from qpunet.support.errors import InvalidInputError, RefusalError

MIN_GAIN = 2
_SETTINGS = (("circuit", "alternate_rounds", True), ("link", "purification_rounds", "auto"))


def _lowers_distance(compiled: CompiledConfiguration, variant: CompiledConfiguration) -> bool:
    """Return whether fewer faults flip some observable in the cut of `variant`."""
    before, after = (
        measure_distances(item.plan.evaluation.distributed.circuit) for item in (compiled, variant)
    )
    return any(distance < before.get(index, 0) for index, distance in after.items())


def list_suggestions(
    compiled: CompiledConfiguration, cache_directory: Path | None
) -> list[Document]:
    """Plan with each setting that is off, and return those that gain more than `MIN_GAIN`.

    The gain is the ratio of the plans' `predicted_error_rate`. A setting that lowers the distance
    of an observable is left out, because its gain turns into a loss at lower noise.
    """
    configuration, rate = compiled.configuration, compiled.summary["predicted_error_rate"]
    if not rate or configuration.plan.file:
        return []
    suggestions = []
    for section, key, value in _SETTINGS:
        if getattr(getattr(configuration, section), key):
            continue
        # Rounds that cannot be reversed, or a budget that is then missed, give no suggestion.
        with contextlib.suppress(InvalidInputError, RefusalError):
            text = compiled.circuit_text
            variant = compile_configuration(
                update_section(configuration, section, **{key: value}),
                alternate_rounds(text) if section == "circuit" else text,
                cache_directory,
            )
            other = predict_error_rate(variant.plan.evaluation.distributed.circuit, variant.circuit)
            if other and rate > MIN_GAIN * other and not _lowers_distance(compiled, variant):
                suggestions.append(
                    {"key": f"{section}.{key}", "value": value, "predicted_gain": rate / other}
                )
    return suggestions
