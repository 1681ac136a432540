"""What the auction and the trees need from the source of a shot's candidate edges.

The type of `syndrome` selects the implementation: `candidates` reads tables of distances, and
`decoding.correlated.balls` searches the shot's own weights.
"""

# mypy: disable-error-code="empty-body"

from typing import Any

from qpunet.simulation.decoding.matching.state import State


def extend_reach(state: State, syndrome: Any, vertex: int) -> None:
    """Raise the level of `vertex` by one, add its next candidates, and update its reach."""


def prefetch_extension(state: State, syndrome: Any, vertex: int) -> None:
    """Start to load what `extend_reach` will read."""


def get_boundary_path(state: State, syndrome: Any, vertex: int) -> int:
    """Return the shortest path to the boundary, for a vertex whose reach exceeds its length."""
