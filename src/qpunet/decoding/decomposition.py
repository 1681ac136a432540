"""Splits components with more than two detectors into edges that other mechanisms already have.

As in Stim, an exact cover by existing edges comes first. Failing that, one new edge may take up
what a greedy cover leaves.
"""

from collections.abc import Iterator

import numpy as np

from qpunet.arrays import Array
from qpunet.decoding.error_model import ErrorModel
from qpunet.decoding.set_table import SetTable
from qpunet.errors import RefusalError

_MAX_DETECTOR_COUNT = 64
_MAX_SEARCH_STEPS = 100_000

_Targets = frozenset[int]
_Edges = dict[tuple[int, ...], list[tuple[int, _Targets]]]
"""By one or two detectors, the index and the observable targets of each edge, likeliest first."""


class HyperedgeError(RefusalError):
    """An error model that is no graph."""


def split_hyperedges(model: ErrorModel, *, allow_ambiguous: bool) -> ErrorModel:
    """Return an equivalent model in which no used component has more than two detectors.

    Args:
        allow_ambiguous: accept a mechanism whose detectors existing edges explain, but only with
            other observables. Matching then mispredicts that single fault.

    Raises:
        HyperedgeError: a component does not split.
    """
    detector_counts = model.count_detectors()
    probabilities = model.sum_over_components(model.probabilities)
    hyperedges = np.flatnonzero((detector_counts > 2) & (probabilities > 0))
    if not len(hyperedges):
        return model
    edges = _index_edges(model, hyperedges, detector_counts, probabilities)
    component_count = len(detector_counts)
    covers = []
    remnants: list[list[int]] = []
    for hyperedge in hyperedges.tolist():
        detectors, observables = _split_targets(model, hyperedge)
        cover = _find_exact_cover(edges, detectors, observables, iter(range(_MAX_SEARCH_STEPS)))
        if cover is None:
            cover, remainder, observables = _cover_greedily(edges, detectors, observables)
            if len(remainder) > 2 or (not allow_ambiguous and not remainder):
                raise HyperedgeError(
                    f"one fault flips {len(detectors)} detectors ({_format_detectors(detectors)}) "
                    "and does not split into faults that flip at most 2"
                )
            cover.append(component_count + len(remnants))
            remnants.append([*remainder, *sorted(observables)])
        covers.append(cover)
    # Row c of `replacements` holds the components that take the place of component c.
    rows = np.arange(component_count)
    rows[hyperedges] = component_count + np.arange(len(hyperedges))
    identity = SetTable.from_sizes(np.ones_like(rows), np.arange(component_count))
    replacements = identity.append(covers).select(rows)
    return model._replace(
        components=model.components.append(remnants),
        mechanisms=model.mechanisms.compose(replacements),
    )


def _format_detectors(detectors: tuple[int, ...]) -> str:
    return " ".join(f"D{detector}" for detector in detectors[:8]) + " ..." * (len(detectors) > 8)


def _split_targets(model: ErrorModel, component: int) -> tuple[tuple[int, ...], _Targets]:
    targets = model.components.get_set(component)
    detectors = tuple(target for target in targets if target < model.detector_count)
    return detectors, frozenset(targets[len(detectors) :])


def _index_edges(
    model: ErrorModel, hyperedges: Array, detector_counts: Array, probabilities: Array
) -> _Edges:
    """Index the edges whose detectors all occur in `hyperedges`."""
    is_relevant = np.zeros(model.detector_count + model.observable_count, np.bool_)
    is_relevant[model.components.select(hyperedges).elements] = True
    is_relevant[model.detector_count :] = False
    relevant_counts = model.components.sum_rows(is_relevant[model.components.elements])
    is_edge = (detector_counts > 0) & (detector_counts <= 2) & (probabilities > 0)
    components = np.flatnonzero(is_edge & (relevant_counts == detector_counts))
    edges: _Edges = {}
    for component in components[np.argsort(-probabilities[components], kind="stable")].tolist():
        detectors, observables = _split_targets(model, component)
        edges.setdefault(detectors, []).append((component, observables))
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
        for component, flips in edges.get((first, *others[index : index + 1]), ()):
            remainder = others[:index] + others[index + 1 :]
            cover = _find_exact_cover(edges, remainder, observables ^ flips, steps)
            if cover is not None:
                return [*cover, component]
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
            component, flips = edges[key][0]
            cover.append(component)
            remainder.difference_update(key)
            observables ^= flips
    return cover, sorted(remainder), observables
