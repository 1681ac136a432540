"""Tiny configurations that between them reach every kernel of the compiler."""

from typing import Any

EXAMPLE_CIRCUIT: dict[str, Any] = {
    "generator": "surface_code:rotated_memory_x",
    "distance": 3,
    "rounds": 3,
    "noise": 1e-3,
}
EXAMPLE_SETTINGS = tuple(
    {"circuit": EXAMPLE_CIRCUIT, "network": {"qpu_count": 2}, "plan": plan}
    for plan in (
        {},
        {"partition": "contiguous", "remote_gate": "gate", "packing": "none"},
        {"partition": "hypergraph", "remote_gate": "state"},
        {"objective": "ebits"},
    )
)
