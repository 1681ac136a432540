"""Splits faults that flip more than two detectors into edges that other faults already have.

As in Stim, an exact cover by existing edges comes first. Failing that, one new edge may take up
what a greedy cover leaves. Unlike in Stim, that rest needs a detector: an observable flip on its
own is no edge, and a matcher would drop it.
"""

from collections.abc import Iterator

import numpy as np

from qpunet.simulation.error_model.detector_model import ErrorModel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

_MAX_DETECTOR_COUNT = 64
_MAX_SEARCH_STEPS = 100_000

_Targets = frozenset[int]
_Edges = dict[tuple[int, ...], list[tuple[int, _Targets]]]
"""By one or two detectors, the index and the observable targets of each edge, likeliest first."""


class HyperedgeError(RefusalError):
    """An error model that is no graph."""


def split_hyperedges(model: ErrorModel) -> ErrorModel:
    """Return the model in which each hyperedge adds its probability to the edges that cover it.

    Raises:
        HyperedgeError: a fault does not split.
    """
    if not (covers := find_covers(model)):
        return model
    probabilities = model.probabilities.tolist()
    remnants = []
    for hyperedge, (cover, new_edges) in covers.items():
        for edge in cover:
            probabilities[edge] += probabilities[hyperedge] * (1 - 2 * probabilities[edge])
        remnants += new_edges
        probabilities += [probabilities[hyperedge]] * len(new_edges)
        probabilities[hyperedge] = 0
    model = model._replace(
        faults=model.faults.append(remnants), probabilities=np.array(probabilities)
    )
    return model.select(np.flatnonzero(model.probabilities > 0))


def find_covers(
    model: ErrorModel, *, is_strict: bool = True
) -> dict[int, tuple[list[int], list[list[int]]]]:
    """Return, by hyperedge, existing edges and the targets of the new edges that complete them.

    Raises:
        HyperedgeError: `is_strict`, and one new edge does not complete the existing ones.
    """
    detectors = model.list_detectors()
    hyperedges = np.flatnonzero(detectors.sizes > 2)
    if not len(hyperedges):
        return {}
    edges = _index_edges(model, detectors, hyperedges)
    return {
        index: _find_cover(edges, *_split_targets(model, index), is_strict)
        for index in hyperedges.tolist()
    }


def _find_cover(
    edges: _Edges, detectors: tuple[int, ...], observables: _Targets, is_strict: bool
) -> tuple[list[int], list[list[int]]]:
    cover = _find_exact_cover(edges, detectors, observables, iter(range(_MAX_SEARCH_STEPS)))
    if cover is not None:
        return cover, []
    cover, remainder, flips = _cover_greedily(edges, detectors, observables)
    if is_strict and (len(remainder) > 2 or (flips and not remainder)):
        raise HyperedgeError(
            f"one fault flips {len(detectors)} detectors ({_format_detectors(detectors)}) "
            "and does not split into faults that flip at most 2"
        )
    if flips and not remainder:
        cover, remainder, flips = [], list(detectors), observables
    new_edges = [remainder[index : index + 2] for index in range(0, len(remainder), 2)]
    if flips:
        new_edges[-1] += sorted(flips)
    return cover, new_edges


def _format_detectors(detectors: tuple[int, ...]) -> str:
    return " ".join(f"D{detector}" for detector in detectors[:8]) + " ..." * (len(detectors) > 8)


def _split_targets(model: ErrorModel, fault: int) -> tuple[tuple[int, ...], _Targets]:
    targets = model.faults.get_set(fault)
    detectors = tuple(target for target in targets if target < model.detector_count)
    return detectors, frozenset(targets[len(detectors) :])


def _index_edges(model: ErrorModel, detectors: SetTable, hyperedges: Array) -> _Edges:
    """Index the edges whose detectors all occur in `hyperedges`."""
    is_relevant = np.zeros(model.detector_count, np.bool_)
    is_relevant[detectors.select(hyperedges).elements] = True
    sizes = detectors.sizes
    has_relevant_ends = detectors.count_marked(is_relevant[detectors.elements]) == sizes
    faults = np.flatnonzero(has_relevant_ends & (sizes > 0) & (sizes <= 2))
    edges: _Edges = {}
    for fault in faults[np.argsort(-model.probabilities[faults], kind="stable")].tolist():
        ends, observables = _split_targets(model, fault)
        edges.setdefault(ends, []).append((fault, observables))
    return edges


def _find_exact_cover(
    edges: _Edges, detectors: tuple[int, ...], observables: _Targets, steps: Iterator[int]
) -> list[int] | None:
    """Return edges that sum to `detectors` and `observables`. Each call uses one of `steps`."""
    if not detectors:
        return None if observables else []
    if len(detectors) > _MAX_DETECTOR_COUNT or next(steps, None) is None:
        return None
    first, others = detectors[0], detectors[1:]
    for index in range(len(others) + 1):
        for fault, flips in edges.get((first, *others[index : index + 1]), ()):
            remainder = others[:index] + others[index + 1 :]
            cover = _find_exact_cover(edges, remainder, observables ^ flips, steps)
            if cover is not None:
                return [*cover, fault]
    return None


def _cover_greedily(
    edges: _Edges, detectors: tuple[int, ...], observables: _Targets
) -> tuple[list[int], list[int], _Targets]:
    """Return disjoint edges, and the detectors and observables that they leave."""
    cover = []
    remainder = set(detectors)
    searched = detectors[:_MAX_DETECTOR_COUNT]
    pairs = [(first, second) for first in searched for second in searched if first < second]
    for key in [*pairs, *zip(searched)]:
        if key in edges and remainder.issuperset(key):
            fault, flips = edges[key][0]
            cover.append(fault)
            remainder.difference_update(key)
            observables ^= flips
    return cover, sorted(remainder), observables
