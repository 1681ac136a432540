"""What the decoder's choice, the prediction and the rankings need to know of the uncut circuit."""

import contextlib
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from qpunet.simulation.circuit.model import GATE2, Circuit
from qpunet.simulation.compiler.cache import StageCache, call_cached
from qpunet.simulation.decoding.matchability import is_matchable
from qpunet.simulation.estimation.prediction import measure_distances
from qpunet.simulation.planner.planning_circuit import build_planning_circuit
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

    @locked_property
    def has_other_basis(self) -> bool:
        """Whether the detectors protect a logical class that no observable measures."""
        if not (len(self.circuit.observables) and (self.circuit.operations["kind"] == GATE2).any()):
            return False
        return bool(call_cached(self.cache_directory, _detect_other_basis, self.circuit)["value"])

    def precompute_matchability(self) -> None:
        """Derive `is_matchable` ahead of its use, which raises any error again."""
        with contextlib.suppress(Exception):
            _ = self.is_matchable


def _store_matchability(circuit: Circuit) -> dict[str, Array]:
    return {"value": np.array(is_matchable(circuit))}


def _detect_other_basis(circuit: Circuit) -> dict[str, Array]:
    planning = build_planning_circuit(circuit, "accuracy", StageCache(None, ""))
    return {"value": np.array(planning.has_all_classes)}


def _tabulate_distances(circuit: Circuit) -> dict[str, Array]:
    return {"rows": np.array(list(measure_distances(circuit).items()), np.int64)}
