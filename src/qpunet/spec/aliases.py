"""Type aliases that clients and hosts share."""

from typing import Any, Literal

Document = dict[str, Any]
"""A JSON object."""

SampleKind = Literal["detectors", "observables", "measurements"]
AuditMode = Literal["sample", "all"]
"""Which results of a worker another machine repeats."""
