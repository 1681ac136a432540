"""What the decoder's choice and the prediction need to know of the uncut circuit."""

import contextlib
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.compiler.cache import call_cached
from qpunet.simulation.decoding.matchability import is_matchable
from qpunet.simulation.estimation.prediction import measure_distances
from qpunet.support.arrays import Array
from qpunet.support.threads import locked_property


@dataclass(frozen=True)
class InputAnalysis:
    """Each value is derived on first use. `cache_directory` is the `directory` of `call_cached`."""

    circuit: Circuit
    cache_directory: Path | None

    @locked_property
    def is_matchable(self) -> bool:
        return bool(call_cached(self.cache_directory, _store_matchability, self.circuit)["value"])

    @locked_property
    def distances(self) -> dict[int, int]:
        rows = call_cached(self.cache_directory, _tabulate_distances, self.circuit)["rows"]
        return dict(rows.tolist())

    def precompute_matchability(self) -> None:
        """Derive `is_matchable` ahead of its use, which raises any error again."""
        with contextlib.suppress(Exception):
            _ = self.is_matchable


def _store_matchability(circuit: Circuit) -> dict[str, Array]:
    return {"value": np.array(is_matchable(circuit))}


def _tabulate_distances(circuit: Circuit) -> dict[str, Array]:
    return {"rows": np.array(list(measure_distances(circuit).items()), np.int64)}
