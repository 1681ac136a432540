"""The strategies that a configuration allows, and the levels that refine each."""

from typing import NamedTuple

from qpunet.compiler.planning.cooling import Cooling
from qpunet.compiler.planning.costs import Weights
from qpunet.compiler.planning.layers import (
    bin_by_window,
    bin_periodically,
    bin_statically,
    count_periods,
)
from qpunet.compiler.planning.path_graph import MIN_PERIOD_COUNT
from qpunet.compiler.planning.refinement import Refiner
from qpunet.spec.configuration import PlanOptions

NO_REFINEMENT = "none"

WEIGHTS = {
    NO_REFINEMENT: Weights(),
    "ebits": Weights(),
    "lookahead": Weights(load=32),
    "duration": Weights(load=96, hold=4),
    "accuracy": Weights(load=32, hold=6, new_fault=256, edge=32),
    "fault_paths": Weights(load=32, hold=6, new_fault=256, edge=128),
}
"""Each refinement's objective. "fault_paths" spends pairs and time to keep faults apart."""

_MILLION = 1_000_000
_MAX_VARIABLE_COUNT = 4 * _MILLION
_MAX_POLISHED_GATE_COUNT = 20_000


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
    def is_fixed(self) -> bool:
        """Whether options without any "auto" can select this strategy."""
        return self.refinement in (NO_REFINEMENT, "lookahead")


def list_fixed_strategies(options: PlanOptions, partitions: list[str]) -> list[Strategy]:
    """Return every strategy without refinement that `options` allows."""
    styles = []
    if options.remote_gate != "state":
        styles += [("gate", name) for name in ("none", "full") if options.packing in ("auto", name)]
    if options.remote_gate != "gate":
        styles.append(("state", "none"))
    return [Strategy(partition, *style) for partition in partitions for style in styles]


def list_refined_strategies(
    options: PlanOptions, partition: str, objective: str, has_path_graph: bool
) -> list[Strategy]:
    """Return the refinements from `partition` that `options` allows."""
    is_free = options.partition == "auto"
    strategies = []
    if options.remote_gate != "gate":
        strategies.append(Strategy(partition, "state", "none", "lookahead"))
    packing = "none" if options.remote_gate == "state" else options.packing
    if is_free or options.remote_gate == "auto" or packing == "auto":
        # Full packing shares every copy that it can, whatever its faults.
        refinements = ["ebits" if objective == "accuracy" and packing == "full" else objective]
        if refinements == ["accuracy"] and has_path_graph:
            refinements.append("fault_paths")
        strategies += [
            Strategy(partition, options.remote_gate, packing, refinement, is_free)
            for refinement in refinements
        ]
    return strategies


def _get_effort(strategy: Strategy) -> int:
    """Return a multiple of the basic work. Only "ebits" is asked for the last percent."""
    return {"lookahead": 1, "ebits": 8}.get(strategy.refinement, 2)


def refine_statically(refiner: Refiner, strategy: Strategy) -> None:
    """Refine the placement, if it is free, and the copied operands, with no qubit moving."""
    problem, effort = refiner.problem, _get_effort(strategy)
    period_count = count_periods(bin_periodically(problem.interactions, problem.layers))
    if period_count >= MIN_PERIOD_COUNT and not problem.is_placement_fixed:
        first_temperature, last_temperature = (
            (30, 4) if WEIGHTS[strategy.refinement].edge else (45, 18)
        )
        cooling = Cooling(
            first_temperature, last_temperature, 4000 * effort, 30 * _MILLION * effort
        )
        if strategy.refinement == "ebits":
            cooling = cooling._replace(max_work=2 * cooling.max_work, work_per_pin=60_000)
    elif strategy.remote_gate == "gate":
        cooling = Cooling(20, 2, 1500 * effort, 15 * _MILLION * effort)
    else:
        return
    refiner.anneal(bin_statically(problem.interactions), cooling, period_count)


def refine_in_time(refiner: Refiner, strategy: Strategy) -> None:
    """Let roots move: alike in every period, or else at ever finer windows of layers."""
    problem, effort = refiner.problem, _get_effort(strategy)
    periodic = bin_periodically(problem.interactions, problem.layers)
    period_count = count_periods(periodic)
    qubit_count, layer_count = len(refiner.solution.placement), int(problem.layers.indices[-1]) + 1
    finest = 1 + layer_count * qubit_count // _MAX_VARIABLE_COUNT
    is_small = len(periodic.gate_bins) <= _MAX_POLISHED_GATE_COUNT
    if (
        period_count >= MIN_PERIOD_COUNT
        and len(periodic.bin_weights) * qubit_count <= _MAX_VARIABLE_COUNT
    ):
        cooling = Cooling(15, 2, 2000 * min(effort, 2), 15 * _MILLION * min(effort, 2))
        refiner.anneal(periodic, cooling, period_count)
        if is_small and not len(problem.signatures.edges):
            cooling = Cooling(40, 10, 1000 * effort, 5 * _MILLION * effort)
            refiner.anneal(bin_by_window(problem.layers, finest), cooling)
        return
    coarsest = min(
        max(layer_count // 4, 1),
        16 * finest * max(layer_count * qubit_count // (32 * len(periodic.gate_bins) * finest), 1),
    )
    cooling = Cooling(60, 15, 700 * effort, 4 * _MILLION * effort)
    for length in sorted({max(coarsest // ratio, finest) for ratio in (1, 4, 8)} | {finest})[::-1]:
        binning = bin_by_window(problem.layers, length)
        refiner.anneal(binning, cooling)
        if length > finest:
            refiner.align_windows(binning)
