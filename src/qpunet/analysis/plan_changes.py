"""Finds where the plan changes along a physical key, which can make better hardware look worse."""

import itertools
from collections.abc import Iterable
from typing import NamedTuple

from qpunet.analysis.formatting import describe_parameters, format_number, format_parameter
from qpunet.analysis.rows import Row


class PlanChange(NamedTuple):
    """Two rows with different plans, at neighbouring values of `key`."""

    key: str
    before: Row
    after: Row

    def __str__(self) -> str:
        key, before, after = self
        ebits = (row.results[0]["plan"]["ebits_per_shot"] for row in (before, after))
        return (
            f"from {describe_parameters(before.parameters, [key])} to "
            f"{format_parameter(key, after.parameters[key])} "
            f"({' to '.join(map(format_number, ebits))} ebits)"
        )


def list_plan_changes(curve: Iterable[Row], key: str) -> list[PlanChange]:
    """Return the changes of plan in `curve`, whose rows differ in the numeric `key`."""
    planned = (row for row in curve if row.routing and row.parameters[key] is not None)
    pairs = itertools.pairwise(sorted(planned, key=lambda row: float(row.parameters[key])))
    return [PlanChange(key, *pair) for pair in pairs if pair[0].routing != pair[1].routing]
