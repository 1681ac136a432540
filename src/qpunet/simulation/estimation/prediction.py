"""Predicts a circuit's logical error rate from its error model, without sampling."""

import math
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit.model import HERALD, NOISE1, NOISE2, PROTOCOL, Circuit
from qpunet.simulation.error_model.decomposition import split_hyperedges
from qpunet.simulation.error_model.detector_model import (
    ErrorModel,
    build_error_model,
    merge_fault_sites,
    propagate_deterministic,
    select_possible_faults,
    sum_fault_sites,
)
from qpunet.simulation.error_model.distance import measure_graphlike_distances
from qpunet.simulation.error_model.fault_sites import list_fault_sites
from qpunet.simulation.error_model.graphs import BOUNDARY, find_logical_graphs, list_edge_ends
from qpunet.simulation.error_model.sensitivities import Sensitivities, propagate_sensitivities
from qpunet.simulation.estimation.prediction_walks import (
    EXPONENT,
    LogicalClass,
    build_logical_class,
    compute_linear_weight,
    compute_weight,
    raise_to_exponent,
)
from qpunet.simulation.estimation.rate_bounds import (
    WalkShares,
    compute_cut_bound,
    compute_union_bound,
)
from qpunet.simulation.kernels.set_pool import EMPTY_SET
from qpunet.spec.plan_summary import LoweredDistance
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

MAX_HYPEREDGE_SHARE = 0.1
"""With a larger share of faults that flip over two detectors, walks miss the likely errors."""
_RATE_FACTOR, _DISTANCE_FACTOR = 0.028, 1.36
"""They convert a walk sum to a rate, and were fitted to samples: see journal/prediction.md."""
_LINEAR_RATE_FACTOR, _LINEAR_DISTANCE_FACTOR = 0.06, 1.2
"""The same for linear weights and the power 3/8, fitted to rates above 1e-4."""
_MAX_SOURCE_WORK = 2_000_000
_MAX_FITTED_DISTANCE, _MAX_THIN_DISTANCE, _THIN_NODE_SHARE = 45, 22, 0.1
"""Beyond these distances the fit can be over 10 times off. A graph is thin if it has fewer nodes
than this share of its distance cubed, as a surface code with a fifth as many rounds does."""
_MAX_UNFITTED_RATIO = 10
"""There a prediction counts only if an upper bound on the rate is within this factor of it."""
_UNEVEN_RATIO = 1000
"""With an edge this many times likelier than the median one, no power law of walk sums holds."""


def is_graphlike(detector_counts: Array, max_share: float = MAX_HYPEREDGE_SHARE) -> bool:
    """Return whether walks describe the logical errors of faults with these `detector_counts`."""
    return bool(np.count_nonzero(detector_counts > 2) <= max_share * detector_counts.size)


def convert_walk_sum(walk_sum: float, distance: int) -> float:
    """Return the mean number of errors in a shot for one class of a code with `distance`."""
    return (
        _RATE_FACTOR * math.prod([_DISTANCE_FACTOR] * distance) * float(raise_to_exponent(walk_sum))
    )


def _convert_linear_walk_sum(walk_sum: float, distance: int) -> float:
    power = math.sqrt(math.sqrt(walk_sum)) * math.sqrt(math.sqrt(math.sqrt(walk_sum)))
    return math.prod([_LINEAR_DISTANCE_FACTOR] * distance, start=_LINEAR_RATE_FACTOR * power)


class WalkModel(NamedTuple):
    """How walks stand for logical errors.

    Attributes:
        length_factor: as in `LogicalClass`.
        exponent: the power of the walk sum in `convert_sum`.
    """

    compute_weight: Callable[[Array], Array]
    length_factor: int
    convert_sum: Callable[[float, int], float]
    exponent: float

    def count_class_errors(self, item: LogicalClass, probabilities: Array) -> float:
        """Return the mean number of errors in a shot, for one probability per edge."""
        item = item._replace(length_factor=self.length_factor)
        walk_sum = item.sum_walks(self.compute_weight(probabilities))
        return walk_sum and self.convert_sum(walk_sum, item.distance)


DEFAULT_WALKS = WalkModel(compute_weight, 2, convert_walk_sum, EXPONENT)
NOISY_WALKS = WalkModel(compute_linear_weight, 3, _convert_linear_walk_sum, 3 / 8)
"""For very noisy pairs. A chain of their edges is nearly free at any length, but `DEFAULT_WALKS`
charges for each edge and omits long chains: see journal/planner-noisy-links.md."""


def _fit_class_errors(item: LogicalClass, probabilities: Array, cut_distance: int) -> float:
    """Return the lower of two power laws, each of which is proportional to the number of rounds.

    The first holds at low noise, and the second near threshold, where many walks share an error.
    Their constants were fitted to samples and estimates: see
    journal/bugs/estimates/prediction-of-wide-codes.md.
    """
    walk_sum = item._replace(length_factor=3).sum_walks(compute_weight(probabilities))
    linear_sum = item.sum_walks(compute_linear_weight(probabilities))
    if not walk_sum:
        return 0.0
    distance, log_sum = (3 * cut_distance + item.distance) / 4, math.log(walk_sum)
    log_count = (7 * log_sum + math.log(item.state_count / 2)) / 8
    log_count += 0.598 * distance - math.log(distance) - 2.14
    if linear_sum:  # It underflows only far below threshold.
        log_node_count = math.log(item.state_count / 2)
        log_degree = math.log(len(probabilities)) - log_node_count
        terms = (
            (0.761 - 0.322 * log_degree) * (log_sum - log_node_count),
            (0.283 * log_degree - 0.342) * (math.log(linear_sum) - log_node_count),
            0.812 * (math.log(probabilities.sum()) - log_node_count),
            (0.139 * distance - 2.375) * log_degree - 2.303 * math.log(distance),
        )
        log_count = min(log_count, sum(terms) + log_node_count + 3.437)
    return math.exp(log_count)


def _fit_overlap_factor(shares: WalkShares) -> float:
    """Return the rate over its union bound, which counts an error once for each walk it defeats.

    Such walks are many if they differ in likely edges, or if a rare fault leaves a wide margin.
    """
    slope = 0.09 - 0.694 * shares.mean_linear_weight + 0.072 * math.log(shares.integral)
    return float(f"{math.exp(min(shares.entropy * slope - 1.042, 0)):.3g}")


def _predict_class_errors(item: LogicalClass, probabilities: Array, cut_distance: int) -> float:
    """Return the mean number of errors in a shot, or NaN where the fit is unreliable.

    The fit exceeds the bounds on long codes and with uneven noise.
    """
    bound, shares = compute_union_bound(item._replace(length_factor=3), probabilities)
    has_one_walk = len(item.edges) <= item.state_count / 2  # The union then counts no error twice.
    if has_one_walk:
        count = bound
    elif shares and probabilities.max() > _UNEVEN_RATIO * np.median(probabilities):
        count = bound * _fit_overlap_factor(shares)
    else:
        count = _fit_class_errors(item, probabilities, cut_distance)
    if count > probabilities.min(initial=1, where=probabilities > 0):
        bound = min(bound, compute_cut_bound(item, probabilities))
    is_thin = item.state_count / 2 < _THIN_NODE_SHARE * item.distance**3
    is_fitted = item.distance <= (_MAX_THIN_DISTANCE if is_thin else _MAX_FITTED_DISTANCE)
    # The few rare faults of a shortcut would make the fit take the code for a short one.
    is_fitted &= item.distance <= 2 * cut_distance + 10
    return min(count, bound) if is_fitted or bound <= _MAX_UNFITTED_RATIO * count else math.nan


class DetectorGraph:
    """The edges of an error model, with the logical class of each observable that has one.

    Args:
        ends: shape (2, edge_count): the nodes of each edge.
        observables: uint64, shape (edge_count, word_count): the observables that each edge flips.
        distances: by observable, from `measure_distances` on the uncut circuit. With equal
            distances, all cuts of a circuit are ranked by their walk sums alone.
        max_source_work: as in `build_logical_class`, for all observables together.

    Attributes:
        distances: by observable, in this graph itself.
    """

    def __init__(
        self,
        ends: Array,
        observables: Array,
        distances: Mapping[int, int],
        max_source_work: int = _MAX_SOURCE_WORK,
    ) -> None:
        graphs = find_logical_graphs(ends, observables)
        self.classes: dict[int, LogicalClass] = {}
        self.distances: dict[int, int] = {}
        for index, graph in graphs.items():
            if item := build_logical_class(graph, 1 + max_source_work // len(graphs)):
                self.distances[index] = item.distance
                self.classes[index] = item._replace(distance=distances.get(index, item.distance))
        self.is_undetectable = (ends == BOUNDARY).all(axis=0) & observables.any(axis=1)

    def count_errors(
        self, weights: Array, gradient: Array | None = None, walks: WalkModel = DEFAULT_WALKS
    ) -> float:
        """Return the predicted mean number of mispredicted observables in a shot.

        Edges without a detector do not count.

        Args:
            weights: from `walks.compute_weight`, one per edge.
            gradient: if given, the derivative of the result by each weight is added to it.
        """
        error_count = 0.0
        for item in self.classes.values():
            derivatives = None if gradient is None else np.zeros(len(weights))
            limited = item._replace(length_factor=walks.length_factor)
            if walk_sum := limited.sum_walks(weights, derivatives):
                class_count = walks.convert_sum(walk_sum, item.distance)
                error_count += class_count
                if gradient is not None and derivatives is not None:
                    gradient += derivatives / walk_sum * (walks.exponent * class_count)
        return error_count


def measure_distances(circuit: Circuit) -> dict[int, int]:
    """Return the fewest graphlike faults that flip each observable and no detector.

    The faults are record flips, and X and Z errors at each channel, or anywhere without channels.
    """
    sensitivities = propagate_sensitivities(circuit)
    is_channel = np.isin(circuit.operations["kind"], (NOISE1, NOISE2))
    sets = sensitivities.sets
    model = ErrorModel(
        len(circuit.detectors), len(circuit.observables), sets, np.zeros(sets.set_count)
    )
    model.probabilities[sensitivities.operation_sets[is_channel | ~is_channel.any()]] = 1
    model.probabilities[sensitivities.record_sets] = 1
    return measure_graphlike_distances(
        model.select(np.flatnonzero(model.probabilities * model.count_detectors()))
    )


def build_prediction_model(
    circuit: Circuit, sensitivities: Sensitivities, *, uses_heralds: bool = True
) -> ErrorModel:
    """Return the decomposed error model, computed alike on every processor.

    It omits the hardware's heralds. If the decoder `uses_heralds`, an edge that flips with p
    without them and with h under them counts as `(sqrt(p) + h)^2`, which has the same
    Bhattacharyya parameter and so the same weight in a walk.
    """
    pool, groups = list_fault_sites(circuit, sensitivities, should_factor=False)
    kinds, flags = circuit.operations["kind"], circuit.operations["flags"]
    if not (is_hardware := flags[kinds == HERALD] & PROTOCOL > 0).any():
        return merge_fault_sites(circuit, pool, groups, should_decompose=True)
    heralds = groups[-1]
    heralds.generator_sets[is_hardware, -1] = EMPTY_SET
    erasures = heralds._replace(
        generator_sets=heralds.generator_sets[is_hardware], rows=heralds.rows[is_hardware]
    )
    pool, heralded = sum_fault_sites(circuit, pool, [erasures], should_decompose=True)
    pool, probabilities = sum_fault_sites(circuit, pool, groups, should_decompose=True)
    if uses_heralds:
        heralded = np.pad(heralded, (0, len(probabilities) - len(heralded)))
        roots = np.sqrt(np.maximum(probabilities - heralded, 0)) + heralded
        probabilities = np.minimum(probabilities, roots * roots)
    return select_possible_faults(circuit, pool, probabilities)


def _sum_class_errors(
    model: ErrorModel,
    distances: Mapping[int, int],
    max_source_work: int,
    count_class_errors: Callable[[LogicalClass, Array, int], float],
) -> float:
    model = split_hyperedges(model)
    ends = list_edge_ends(model.list_detectors())
    graph = DetectorGraph(ends, model.pack_observables(), distances, max_source_work)
    # A decoder corrects a fault with p > 1/2 by default, unless it flips no detector.
    probabilities = np.minimum(model.probabilities, 1 - model.probabilities)
    error_count = 0.0
    for index, item in graph.classes.items():
        renumbered = item._replace(edges=np.arange(len(item.edges)))
        error_count += count_class_errors(
            renumbered, probabilities[item.edges], graph.distances[index]
        )
    return error_count + math.fsum(model.probabilities[graph.is_undetectable])


def count_logical_errors(
    model: ErrorModel, distances: Mapping[int, int], max_source_work: int, walks: WalkModel
) -> float:
    """Return the planner's objective: `DetectorGraph.count_errors` and the undetectable faults.

    Raises:
        HyperedgeError: a fault of `model` does not split into edges.
    """
    return _sum_class_errors(
        model,
        distances,
        max_source_work,
        lambda item, probabilities, _: walks.count_class_errors(item, probabilities),
    )


class Prediction(NamedTuple):
    """What the error model of a cut predicts.

    Attributes:
        error_rate: the probability that matching mispredicts an observable. None without a reliable
            prediction: the circuit has no observable or no error model, has erasure heralds, is far
            from a graph, or lies outside the range of the fit.
        lowered_distance: `before` and `after` the cut, of the observable that ends lowest among
            those that lose distance. None if none does, or without a graph.
    """

    error_rate: float | None = None
    lowered_distance: LoweredDistance | None = None


def predict_errors(
    distributed: Circuit,
    uncut: Circuit,
    get_distances: Callable[[Circuit], Mapping[int, int]] = measure_distances,
    *,
    uses_heralds: bool = True,
    get_parts: Callable[[], ErrorModel] | None = None,
) -> Prediction:
    """Return the prediction for a cut of `uncut`. See `build_prediction_model`.

    Args:
        get_parts: returns the decomposed error model of `distributed`, possibly from a cache.
    """
    if not len(uncut.observables) or (uncut.operations["kind"] == HERALD).any():
        return Prediction()
    try:
        if (distributed.operations["kind"] == HERALD).any():
            sensitivities = propagate_deterministic(distributed)
            model = build_prediction_model(distributed, sensitivities, uses_heralds=uses_heralds)
        else:
            model = (
                get_parts() if get_parts else build_error_model(distributed, should_decompose=True)
            )
        if not is_graphlike(model.count_detectors()):
            return Prediction()
        distances = get_distances(uncut)
        error_count = _sum_class_errors(model, distances, _MAX_SOURCE_WORK, _predict_class_errors)
        lowered_distance = _find_lowered_distance(model, uncut, distances)
    except RefusalError:
        return Prediction()
    if math.isnan(error_count):
        return Prediction(None, lowered_distance)
    max_rate = 1 - 0.5**model.observable_count
    return Prediction(error_count / (1 + error_count / max_rate), lowered_distance)


def _find_lowered_distance(
    model: ErrorModel, uncut: Circuit, distances: Mapping[int, int]
) -> LoweredDistance | None:
    """`distances` lack the correlated faults of `uncut`, so they are only upper bounds."""
    losses = sorted(
        (after, distances[index], index)
        for index, after in measure_graphlike_distances(model).items()
        if after < distances.get(index, 0)
    )
    if not losses:
        return None
    uncut_distances = measure_graphlike_distances(build_error_model(uncut, should_decompose=True))
    for after, bound, index in losses:
        if after < (before := min(bound, uncut_distances.get(index, bound))):
            return LoweredDistance(before=before, after=after)
    return None


def predict_error_rate(distributed: Circuit, uncut: Circuit) -> float | None:
    """Return `Prediction.error_rate` for a cut of `uncut`."""
    return predict_errors(distributed, uncut).error_rate
