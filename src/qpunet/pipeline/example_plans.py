"""Tiny configurations that between them reach every kernel of the compiler."""

from typing import Any

EXAMPLE_CIRCUIT: dict[str, Any] = {
    "generator": "surface_code:rotated_memory_x",
    "distance": 3,
    "rounds": 3,
    "noise": 1e-3,
}
EXAMPLE_SETTINGS = tuple(
    {"circuit": EXAMPLE_CIRCUIT | circuit, "network": network, "plan": {"effort": 0.1}}
    for circuit, network in (
        ({}, {"qpu_count": 2}),
        ({"generator": "color_code:memory_xyz"}, {"qpu_count": 3, "topology": "line"}),
    )
)
