"""Type aliases that clients and hosts share."""

from typing import Any, Literal

Document = dict[str, Any]
"""A JSON object."""

SampleKind = Literal["detectors", "observables", "measurements"]
