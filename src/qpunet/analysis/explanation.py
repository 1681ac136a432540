"""Explains plans in the terminal."""

from collections.abc import Mapping
from typing import Any

from rich.console import Group, RenderableType


def explain_plans(results: Mapping[str, Any]) -> RenderableType:
    return Group(*(str(result["plan"]) for result in results["configurations"]))
