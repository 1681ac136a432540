"""Tiny configurations that between them reach every kernel of the compiler."""

from typing import Any

EXAMPLE_CIRCUIT: dict[str, Any] = {
    "generator": "surface_code:rotated_memory_x",
    "distance": 3,
    "rounds": 3,
    "noise": 1e-3,
}
EXAMPLE_SETTINGS: tuple[dict[str, Any], ...] = tuple(
    {
        "circuit": EXAMPLE_CIRCUIT | {"generator": generator},
        "network": {"qpu_count": 3, "topology": "line"},
        "link": {"fidelity": fidelity},
        "plan": {"partition": partition, "remote_gate": remote_gate, "effort": 0.1},
    }
    for generator, partition, remote_gate, fidelity in (
        ("repetition_code:memory", "tiles", "state", 0.85),
        ("color_code:memory_xyz", "graph", "gate", 0.97),
    )
)
