"""The stored form of ranked candidates, for the stage cache and for other machines."""

import json
from collections.abc import Callable

import msgspec
import numpy as np
import zstandard

from qpunet.simulation.compiler.cache import StageCache
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.planner.candidates import Candidate
from qpunet.simulation.planner.generators import Generator
from qpunet.simulation.planner.refinement.costs import Timing
from qpunet.simulation.planner.refinement.levels import Solution
from qpunet.spec.aliases import Document
from qpunet.support.arrays import Array, pack_arrays, unpack_arrays
from qpunet.support.zstd_errors import translate_allocation_errors

Ranking = tuple[list[Candidate], list[Document]]
"""Candidates from the best, and rows of `SelectedPlan.alternatives`. The last rows are refusals."""


def encode_ranking(ranking: Ranking) -> dict[str, Array]:
    """Return `ranking` as an array bundle."""
    candidates, rows = ranking
    origins = [
        (x.generator, x.refinement_count, x.is_reserve, x.options, x.may_copy) for x in candidates
    ]
    return {
        "document": np.frombuffer(
            json.dumps([msgspec.to_builtins(origins), rows]).encode(), np.uint8
        )
    } | {
        f"{index}.{column}": array
        for index, item in enumerate(candidates)
        for column, array in enumerate((*item.solution, item.purification))
    }


def decode_ranking(arrays: dict[str, Array]) -> Ranking:
    """Invert `encode_ranking`."""
    (origins, rows), candidates = json.loads(arrays["document"].tobytes()), []
    for index, (generator, count, is_reserve, options, may_copy) in enumerate(origins):
        *solution, purification = (arrays[f"{index}.{column}"] for column in range(4))
        candidates.append(
            Candidate(
                Generator(*generator),
                Solution(*solution),
                purification,
                count,
                Timing(),
                is_reserve,
                msgspec.convert(options, ScheduleOptions | None),
                may_copy,
            )
        )
    return candidates, rows


class SearchResults:
    """The finalists of each search that one compilation uses.

    An entry has the key of the stage cache, which covers the source code, the planning circuit and
    the search's inputs. An entry of `serialized` for anything else is therefore never read.
    """

    @translate_allocation_errors()
    def __init__(self, serialized: bytes | None) -> None:
        self._received = (
            unpack_arrays(bytearray(zstandard.decompress(serialized))) if serialized else {}
        )
        self._used: dict[str, Array] = {}

    def get_ranking(
        self, cache: StageCache, inputs: Document, search: Callable[[], Ranking]
    ) -> Ranking:
        """Return the received or cached finalists for `inputs`, or else those of `search`."""
        key = cache.compute_key(key_parts := ("finalists", inputs))
        if key in self._received:
            arrays = unpack_arrays(bytearray(self._received[key]))
        else:
            arrays = cache.get_arrays(key_parts, lambda: encode_ranking(search()))
        self._used[key] = np.frombuffer(pack_arrays(arrays), np.uint8)
        return decode_ranking(arrays)

    def serialize(self) -> bytes:
        """Return the entries that `get_ranking` has returned, compressed."""
        with translate_allocation_errors():
            return zstandard.compress(pack_arrays(self._used), 9)
