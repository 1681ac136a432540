"""The strategies that a configuration allows, and the levels that refine each."""

from typing import NamedTuple

from qpunet.compiler.planning.cooling import Cooling
from qpunet.compiler.planning.costs import Weights
from qpunet.compiler.planning.layers import (
    Binning,
    bin_by_window,
    bin_periodically,
    bin_statically,
    count_periods,
)
from qpunet.compiler.planning.path_graph import MIN_PERIOD_COUNT
from qpunet.compiler.planning.refinement import Refiner
from qpunet.spec.configuration import PlanOptions

NO_REFINEMENT = "none"
LOOKAHEAD = "lookahead"
FROM_VISITS = "fault_paths_from_visits"

WEIGHTS = {
    NO_REFINEMENT: Weights(),
    "ebits": Weights(),
    LOOKAHEAD: Weights(load=32),
    "duration": Weights(load=160, hold=4, chain=24),
    "accuracy": Weights(load=240, hold=32, new_fault=256, edge=32, chain=64, minor_class=30),
    "fault_paths": Weights(load=128, hold=6, new_fault=256, edge=128, chain=64),
    FROM_VISITS: Weights(load=64, hold=6, new_fault=256, edge=128),
}
"""Each refinement's objective. The last two spend pairs and time to keep faults apart, and the last
starts from state teleportation, whose faults fall on other edges than those of copies."""

_MILLION = 1_000_000
_MAX_UNFOLDED_GATE_COUNT = 20_000
_MAX_VARIABLE_COUNT = 4 * _MILLION


class Strategy(NamedTuple):
    """How to build one candidate plan.

    Attributes:
        partition: the first placement: a fixed strategy, or "file".
        refinement: a key of `WEIGHTS`.
        refines_placement: whether refinement may change the initial placement.
    """

    partition: str
    remote_gate: str
    packing: str
    refinement: str = NO_REFINEMENT
    refines_placement: bool = False

    @property
    def starts_with_visits(self) -> bool:
        """Whether the first solution uses state teleportation."""
        return self.remote_gate == "state" or self.refinement == FROM_VISITS

    @property
    def is_fixed(self) -> bool:
        """Whether options without any "auto" can select this strategy."""
        return self.refinement in (NO_REFINEMENT, LOOKAHEAD)

    @property
    def is_reference(self) -> bool:
        """Whether the selected plan must not be worse than this one in what the circuit measures.

        Contiguous stripes often protect one basis only, at the expense of the other.
        """
        return self.is_fixed and self.partition != "contiguous"


def list_fixed_strategies(options: PlanOptions, partitions: list[str]) -> list[Strategy]:
    """Return every strategy without refinement that `options` allows."""
    styles = []
    if options.remote_gate != "state":
        styles += [("gate", name) for name in ("none", "full") if options.packing in ("auto", name)]
    if options.remote_gate != "gate":
        styles.append(("state", "none"))
    return [Strategy(partition, *style) for partition in partitions for style in styles]


def list_refined_strategies(
    options: PlanOptions, partition: str, has_path_graph: bool
) -> list[Strategy]:
    """Return the refinements from `partition` of whatever `options` leave to "auto"."""
    is_free = options.partition == "auto"
    packing = "none" if options.remote_gate == "state" else options.packing
    if not is_free and "auto" not in (options.remote_gate, packing):
        return []
    refinements: list[str] = [options.objective]
    if options.objective == "accuracy" and packing == "full":
        refinements = ["ebits"]  # Full packing shares every copy that it can, whatever its faults.
    elif options.objective == "accuracy" and has_path_graph:
        refinements.append("fault_paths")
        if options.remote_gate == "auto":
            refinements.append(FROM_VISITS)
    return [
        Strategy(partition, options.remote_gate, packing, name, is_free) for name in refinements
    ]


def _get_effort(strategy: Strategy) -> int:
    """Return a multiple of the basic work. Only "ebits" is asked for the last percent."""
    return {LOOKAHEAD: 1, "ebits": 7}.get(strategy.refinement, 2)


def _bin_if_periodic(refiner: Refiner) -> tuple[Binning, int]:
    """Return the periodic level and the number of periods, which is 0 if that level is useless."""
    binning = bin_periodically(refiner.problem.interactions, refiner.problem.layers)
    period_count = count_periods(binning)
    variable_count = len(binning.bin_weights) * len(refiner.solution.placement)
    is_periodic = period_count >= MIN_PERIOD_COUNT and variable_count <= _MAX_VARIABLE_COUNT
    return binning, period_count * is_periodic


def refine_statically(refiner: Refiner, strategy: Strategy) -> None:
    """Refine the placement, if it is free, and the copied operands, with no qubit moving."""
    _, period_count = _bin_if_periodic(refiner)
    if period_count and not refiner.problem.is_placement_fixed:
        cooling = Cooling(30, 8, 6000, 25 * _MILLION, min_work_per_pin=400)
        if strategy.refinement == FROM_VISITS:
            cooling = cooling._replace(first_temperature=12, last_temperature=4)
        elif strategy.refinement == "ebits":
            cooling = Cooling(36, 18, 60_000, 450 * _MILLION, violation_percentage=100)
    elif strategy.remote_gate == "gate":
        effort = _get_effort(strategy)
        cooling = Cooling(20, 2, 1500 * effort, 15 * _MILLION * effort)
    else:
        return
    refiner.anneal(bin_statically(refiner.problem.interactions), cooling, period_count)


def _list_window_lengths(refiner: Refiner) -> list[int]:
    """Return descending numbers of layers: about 16, 4, 2 and 1 gates per qubit."""
    layer_count = int(refiner.problem.layers.indices[-1]) + 1
    cell_count = layer_count * len(refiner.solution.placement)
    finest = 1 + cell_count // _MAX_VARIABLE_COUNT
    unit = max(cell_count // len(refiner.solution.roots), finest)
    lengths = {min(unit * factor, layer_count // 4) for factor in (16, 4, 2)}
    return [*sorted((length for length in lengths if length > finest), reverse=True), finest]


def refine_in_time(refiner: Refiner, strategy: Strategy) -> None:
    """Let roots move: alike in every period, or else at ever finer windows of layers."""
    effort, layers = _get_effort(strategy), refiner.problem.layers
    periodic, period_count = _bin_if_periodic(refiner)
    lengths = _list_window_lengths(refiner)
    cooling = Cooling(60, 15, 700 * effort, 4 * _MILLION * effort)
    if period_count:
        max_work = (30 if strategy.refinement == "ebits" else 14) * _MILLION
        refiner.anneal(periodic, Cooling(20, 2, 4000, max_work, min_work_per_pin=250), period_count)
        if strategy.refinement != "ebits" or len(layers.indices) > _MAX_UNFOLDED_GATE_COUNT:
            return
        # Only the first and the last period can still gain.
        lengths, cooling = lengths[-1:], Cooling(40, 10, 7000, 35 * _MILLION)
    for length in lengths:
        binning = bin_by_window(layers, length)
        refiner.anneal(binning, cooling)
        if length != lengths[-1]:
            refiner.align_windows(binning)
