"""Reads the disputes of release 0.4, which named them only in a `reason`."""

from collections.abc import Mapping
from typing import Any

_REFUTED_REASONS = (
    "another machine has refuted a worker's batch",
    "a host cannot use a worker's plan",
)


def _flag_refuted_result(result: dict[str, Any]) -> dict[str, Any]:
    if "disputed" in result or not any(x in (result["reason"] or "") for x in _REFUTED_REASONS):
        return result
    if runs := result.get("pooled_from"):
        result = result | {"pooled_from": [*map(_flag_refuted_result, runs)]}
    return result | {"disputed": True}


def flag_refuted_results(document: Mapping[str, Any]) -> dict[str, Any]:
    """Return `document`, with `disputed` set where release 0.4 said so only in a `reason`."""
    return {**document, "configurations": [*map(_flag_refuted_result, document["configurations"])]}
