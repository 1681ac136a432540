"""Improves a solution by annealing, one level at a time."""

import math
from collections.abc import Callable
from functools import cached_property, partial

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.planning import levels
from qpunet.compiler.planning.annealing import LOAD_UNIT, PRICE_BITS, SEARCH, Annealer, anneal_stage
from qpunet.compiler.planning.assignment import Assignment
from qpunet.compiler.planning.cooling import Cooling, list_thresholds
from qpunet.compiler.planning.costs import Costs
from qpunet.compiler.planning.interactions import NO_PIN
from qpunet.compiler.planning.layers import Binning
from qpunet.compiler.planning.levels import Nets, Problem, Solution
from qpunet.compiler.planning.mapping import align_bins, is_uniform
from qpunet.compiler.planning.nets import QPU, Evaluator, Prices, count_faults, evaluate_nets
from qpunet.compiler.planning.network import PAIR_COST
from qpunet.compiler.planning.partitions import enforce_load_limits
from qpunet.compiler.planning.path_graph import FIRST_EDGE
from qpunet.compiler.planning.path_model import PathModel
from qpunet.compiler.planning.waves import ChainFinder

_MAX_NET_LENGTH = 32
"""Longer segments are split, which bounds the work of evaluating one change."""
_MIN_STAGE_WORK = 50_000
_MIN_STAGE_COUNT, _MAX_STAGE_COUNT = 16, 64
_MAX_REPAIR_COUNT = 32
"""Short stages near zero temperature that remove the last violations and long chains."""
_REPAIR_WORK_PER_PIN = 200
_TOLERATED_VIOLATION_RATIO = 32
_EDGE_COST_MEMORY = 4
"""Edge costs are averaged over this many stages; otherwise faults oscillate between paths."""
_LABEL_COST_MEMORY = 32


def _count_violations(occupancies: Array) -> int:
    counts = occupancies["count"]
    return int(np.abs(counts.clip(occupancies["minimum"], occupancies["maximum"]) - counts).sum())


def _rate_state(annealer: Annealer) -> tuple[int, int]:
    """Return what a level must not make worse: the violations, and then the cost."""
    nets, loads = annealer.nets, annealer.loads
    excesses = (loads["load"] - loads["allowance"]).clip(0).astype(object)
    load_cost = (excesses**2 * loads["price"]).sum() >> PRICE_BITS
    cost = int((nets["cost"] * nets["weight"]).sum()) + load_cost
    return _count_violations(annealer.occupancies), cost


def _estimate_cost_scale(merged: Nets) -> int:
    """Return the typical cost change of moving one root: a random walk over its pins' weights."""
    is_pin = merged.pins != NO_PIN
    weights = np.repeat(merged.nets["weight"], merged.nets["stop"] - merged.nets["start"])[is_pin]
    pins = merged.entries[is_pin]
    keys, rows = np.unique(pins["root"].astype(np.int64) << 32 | pins["label"], return_inverse=True)
    sums, counts = np.unique(np.bincount(rows, weights).astype(np.int64), return_counts=True)
    squares = (sums.astype(object) ** 2 * counts).sum()
    root_count = 1 + int(np.count_nonzero(np.diff(keys >> 32)))
    return math.isqrt(squares * PAIR_COST**2 // (4 * root_count))


class Refiner:
    """A solution, and the fault costs that annealing has adapted to it.

    Attributes:
        may_copy: whether remote gates use cat copies, or visits by state teleportation.
    """

    def __init__(self, problem: Problem, costs: Costs, solution: Solution, may_copy: bool) -> None:
        self.problem = problem
        self.solution = solution
        self.may_copy = may_copy
        self._costs = costs
        self._has_edge_costs = costs.weights.edge > 0 and len(problem.signatures.edges) > 0
        self._visit_cost = PAIR_COST // 16
        self._default_sides = solution.sides
        self._fault_costs = costs.create_fault_costs(len(problem.signatures.edges))

    def convert_visits(self, may_copy: bool) -> None:
        """Turn visits into moves of the root, whose slots are counted, and discourage new ones."""
        self.solution = self.solution._replace(roots=np.repeat(self._get_sites(), 2))
        self.may_copy, self._visit_cost = may_copy, 2 * PAIR_COST + 4 * self._costs.weights.edge

    def anneal(self, binning: Binning, cooling: Cooling, period_count: int = 0) -> None:
        """Anneal at one level. The solution must not vary within the level's variables.

        Args:
            period_count: if positive, edge and label costs follow the solution, which
                repeats this often.
        """
        problem, costs = self.problem, self._costs
        variables = levels.define_variables(problem, binning)
        values = variables.encode(self.solution)
        listed = levels.list_nets(problem, variables, _MAX_NET_LENGTH)
        merged = levels.merge_nets(listed, problem.interactions.qubits)
        evaluator = self._create_evaluator(merged, values)
        root_variables = levels.tabulate_roots(problem, binning, variables)
        annealer = Annealer(
            frozen_count=len(self.solution.placement) * problem.is_placement_fixed,
            load_unit=LOAD_UNIT * (costs.weights.load > 0),
            nets=merged.nets,
            proposals=levels.list_proposals(problem, binning, merged, self._default_sides),
            root_variables=root_variables,
            variable_bins=levels.index_bins(root_variables, len(values)),
            variable_nets=levels.index_nets(merged, len(values), self.may_copy),
            occupancies=costs.count_roots(binning.bin_weights, values[root_variables]),
            loads=self._price_loads(evaluator, merged.nets),
            changes=np.zeros((2 * len(root_variables) + 1, 2), np.int32),
            changed_nets=np.zeros((len(merged.nets), 2), np.int64),
            search=np.zeros(1, SEARCH),
        )
        scale, before = _estimate_cost_scale(merged), _rate_state(annealer)
        adapt_costs = None
        if period_count and (costs.weights.chain or self._has_edge_costs):
            finder = ChainFinder(problem, variables, period_count)
            adapt_costs = partial(self._adapt_costs, annealer, evaluator, finder, period_count)
        self._cool(annealer, evaluator, cooling, scale, adapt_costs)
        after = _rate_state(annealer)
        # Where roots may move, the router resolves a few violations with a pair or two each.
        tolerance = annealer.occupancies[1:].size // _TOLERATED_VIOLATION_RATIO
        # Costs that have adapted cannot be compared.
        is_cheaper = adapt_costs is not None or after[1] <= before[1]
        if after[0] < before[0] or (is_cheaper and after[0] <= before[0] + tolerance):
            self.solution = variables.decode(values)

    def align_windows(self, binning: Binning) -> None:
        """Rename the QPUs from window to window so that the fewest roots move, if all are alike."""
        costs = self._costs
        if is_uniform(costs.pair_costs) and not np.ptp(costs.limits.maximum):
            variables = levels.define_variables(self.problem, binning)
            root_variables = levels.tabulate_roots(self.problem, binning, variables)
            bin_qpus = variables.encode(self.solution)[root_variables]
            renamings = align_bins(bin_qpus, len(costs.pair_costs))
            roots = renamings[np.repeat(binning.gate_bins, 2), self.solution.roots]
            self.solution = self.solution._replace(roots=roots)

    def build_assignment(self) -> tuple[Assignment, Array]:
        """Return the router's input, and its faults as `count_faults` gives them."""
        problem, solution = self.problem, self.solution
        variables = levels.define_pin_variables(problem)
        listed = levels.list_nets(problem, variables, len(solution.roots))
        evaluator = self._create_evaluator(listed, variables.encode(solution))
        evaluate_nets(evaluator, listed.nets, 0)
        keeps = np.zeros(len(solution.roots) + 1, np.bool_)
        keeps[listed.pins] = listed.entries["keeps"]
        sites = self._get_sites()
        roots = solution.roots if self.may_copy else np.repeat(sites, 2)
        placement = enforce_load_limits(solution.placement, self._costs.limits.initial_maximum)
        assignment = Assignment(placement, roots, sites, keeps[:NO_PIN])
        return assignment, self._count_faults(evaluator, listed.nets)

    @cached_property
    def _path_model(self) -> PathModel:
        return PathModel(self.problem.signatures.edges)

    def _get_sites(self) -> Array:
        roots = self.solution.roots
        return roots.take(np.arange(1, len(roots), 2) - self.solution.sides)

    def _create_evaluator(self, nets: Nets, values: Array) -> Evaluator:
        qpu_count = len(self._costs.pair_costs)
        return Evaluator(
            Prices(self.may_copy, self._costs.weights.hold, self._visit_cost),
            nets.entries,
            values,
            self._costs.pair_costs,
            self._costs.previous_qpus,
            self.problem.signatures.table,
            self._fault_costs,
            np.zeros(len(values), np.int64),
            np.zeros(qpu_count, QPU),
            np.zeros(qpu_count + 1, np.int32),
        )

    def _price_loads(self, evaluator: Evaluator, nets: Array) -> Array:
        """Evaluate `nets` afresh, and return each QPU's `LOAD`."""
        evaluate_nets(evaluator, nets, LOAD_UNIT)
        loads = self._costs.price_loads(evaluator.qpus["load_change"])
        evaluator.qpus[:] = evaluator.changed_qpus[:] = 0
        return loads

    def _count_faults(self, evaluator: Evaluator, nets: Array) -> Array:
        counts = np.zeros((2, len(self._fault_costs)), np.int64)
        count_faults(evaluator, nets, counts)
        return counts

    def _adapt_costs(
        self,
        annealer: Annealer,
        evaluator: Evaluator,
        finder: ChainFinder,
        period_count: int,
        stage: int | None,
    ) -> Array:
        """Raise the cost of the faults and pairs that are critical.

        Returns the proposals at the qubits of the critical pairs.

        Args:
            stage: None during repair, when the edge costs stay as they are.
        """
        evaluate_nets(evaluator, annealer.nets, 0)
        if self._has_edge_costs and stage is not None:
            counts = self._count_faults(evaluator, annealer.nets).sum(axis=0)[FIRST_EDGE:]
            edge_costs = self._fault_costs[FIRST_EDGE:]
            new_costs = self._costs.compute_edge_costs(self._path_model, counts / period_count)
            memory = min(stage + 1, _EDGE_COST_MEMORY)
            edge_costs += (new_costs - edge_costs + memory // 2) // memory
        label_costs = evaluator.label_costs
        label_costs -= label_costs // _LABEL_COST_MEMORY
        labels = finder.find_critical_labels(evaluator)
        label_costs[labels] += self._costs.weights.chain
        annealer.loads[:] = self._price_loads(evaluator, annealer.nets)
        proposals = annealer.proposals
        is_critical = np.isin(proposals["label"], labels) & (self._costs.weights.chain > 0)
        return np.asarray(proposals[np.isin(proposals["qubit"], proposals["qubit"][is_critical])])

    def _cool(
        self,
        annealer: Annealer,
        evaluator: Evaluator,
        cooling: Cooling,
        scale: int,
        adapt_costs: Callable[[int | None], Array] | None,
    ) -> None:
        """Run every stage. The cost of a violation adapts so that their number falls to 0."""
        weights = self._costs.weights
        max_load_gain = 2 * scale * weights.load // PAIR_COST
        if self._has_edge_costs:
            scale += 2 * scale * weights.edge // PAIR_COST
        work = cooling.get_work(len(annealer.proposals))
        stage_count = min(max(work // _MIN_STAGE_WORK, _MIN_STAGE_COUNT), _MAX_STAGE_COUNT)
        violation_cost, violation_count = 2 * scale, 0
        for stage in range(stage_count + _MAX_REPAIR_COUNT):
            remaining_count = stage_count - 1 - stage
            critical = annealer.proposals[:0]
            if adapt_costs:
                critical = adapt_costs(stage if remaining_count > 0 else None)
            temperature = scale // 32
            if remaining_count > 0:
                temperature = cooling.get_temperature(scale, remaining_count, stage_count)
            focused, stage_work = (
                annealer,
                work // (stage_count * (4 if remaining_count < 0 else 1)),
            )
            if remaining_count < 0 and not violation_count:
                if not len(critical):
                    break
                focused = annealer._replace(proposals=critical)
                stage_work = min(stage_work, _REPAIR_WORK_PER_PIN * len(critical))
            thresholds = list_thresholds(temperature)
            anneal_stage(
                focused, evaluator, thresholds, violation_cost // 16, max_load_gain, stage_work
            )
            violation_count = _count_violations(annealer.occupancies)
            if remaining_count < 0 and adapt_costs:
                # If every neighbour of an overfull QPU is full, this passes the excess on.
                occupancies = annealer.occupancies
                occupancies["weight"] += occupancies["count"] > occupancies["maximum"]
            allowance = annealer.occupancies.size * cooling.violation_percentage * remaining_count
            if 100 * stage_count * violation_count > max(allowance, 0):
                violation_cost += violation_cost // 4 + 1
            elif remaining_count > 0:
                violation_cost = max(violation_cost - violation_cost // 8, scale // 8)
