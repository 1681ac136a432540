"""The objective as a function of the resources of `nets`, and its linearisation.

It differs from `objective` in two ways: the faults are those of the uncut circuit plus the pairs',
and the duration follows from the QPUs' loads instead of a pilot run.
"""

import math
from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.estimation.prediction import NOISY_WALKS
from qpunet.simulation.planner.budget_penalty import BudgetPenalty
from qpunet.simulation.planner.erasures import convert_erasures, estimate_erasures
from qpunet.simulation.planner.faults import COMPOUND_FAULT, FIRST_EDGE, OTHER_FAULT, PairFaultModel
from qpunet.simulation.planner.network import (
    PAIR_COST,
    UNREACHABLE_COST,
    PlanningNetwork,
    estimate_attempts,
    estimate_reconfiguration_times,
)
from qpunet.simulation.planner.refinement.annealing import (
    EDGE_WEIGHT,
    EIGHTH_POWER,
    LINEAR_EDGE_WEIGHT,
    POSITIVE_PART,
)
from qpunet.simulation.planner.refinement.edge_prices import EdgeClasses, price_edges, weigh_edges
from qpunet.simulation.planner.refinement.nets import QPU, RESOURCE, ROUTE, NetUsage, charge_nets
from qpunet.support.arrays import Array

_TIE_BREAK_SHARE = 1e-6
"""The share of the objective that a pair costs by itself, so that an ideal network saves pairs."""


class Timing(NamedTuple):
    """What one pilot run says about the duration of other solutions.

    Attributes:
        duration_s: that run's mean duration.
        local_s: the part of it that is not spent waiting for pairs.
        load_factor: the remaining part, divided by that solution's `CostModel.compute_load`.
        attempt_count: the attempts of the mean QPU.
        ebit_factor: that run's ebits, divided by that solution's route costs.
    """

    duration_s: float = 0.0
    local_s: float = 0.0
    load_factor: float = 1.0
    attempt_count: float = 0.0
    ebit_factor: float = 1.0


def tabulate_routes(hardware: Hardware, network: PlanningNetwork) -> Array:
    """Return the `ROUTE` between each two QPUs."""
    routes = np.zeros(network.pair_costs.shape, ROUTE)
    routes["cost"], routes["previous"] = network.pair_costs / PAIR_COST, network.previous_qpus
    is_usable = network.pair_costs < UNREACHABLE_COST
    times = np.where(is_usable, hardware.pair_time, 0)
    protocol_errors = hardware.qpu_table["protocol_error"]
    shared = hardware.pair_errors[:, :, 2] + (protocol_errors[:, None] + protocol_errors) * 3 / 4
    routes["flip"] = hardware.pair_errors[:, :, 0] + shared
    routes["phase"] = hardware.pair_errors[:, :, 1] + shared
    erasures = estimate_erasures(hardware)
    for name in ("flip", "phase"):
        routes[name] += convert_erasures(erasures, routes[name])
    last_hops = routes["previous"], np.arange(len(routes))
    reconfiguration_times = estimate_reconfiguration_times(hardware)
    routes["attempts"] = estimate_attempts(hardware)
    routes["switch"], routes["switch_load"] = hardware.link_switches, times + reconfiguration_times
    times = times + reconfiguration_times[last_hops] * (times > 0)
    routes["load"] = times * (1 + hardware.purification_rounds[last_hops])
    for name, value in (("flip", 0.5), ("phase", 0.5), ("load", routes["load"].sum())):
        routes[name][~is_usable] = value
    return routes


class CostModel:
    """The objective of one circuit on one network.

    Args:
        placement: the initial one, which decides how many free slots each QPU has.
        compound_weight: how many mean faults a compound one costs, besides its parts.
        penalty: a factor on the objective, if the search is for a budget.

    Attributes:
        walk_work: the entries that annealing evaluates in the time of one `linearize`.
        stays: the resources of the QPUs' mean qubit counts, which only annealing prices.
        pair_value: the part of the objective that a price of 1 stood for at the last `linearize`.
        edge_weights: those of the predictor's edges at the last `linearize`, without their scales.
        failure_errors_per_s: the logical errors that QPU failures add. The caller sets it.
    """

    def __init__(
        self,
        faults: PairFaultModel,
        hardware: Hardware,
        routes: Array,
        objective: str,
        timing: Timing,
        placement: Array,
        compound_weight: float,
        penalty: BudgetPenalty | None = None,
    ) -> None:
        self._faults, self._objective, self._timing, self.routes = faults, objective, timing, routes
        self._compound_weight, self._penalty = compound_weight, penalty
        rates = 0.5 / np.stack([hardware.qpu_table["t1"], hardware.qpu_table["t2"]])
        self._waiting_rates = rates.min(axis=1)
        self._slots = slots = hardware.data_qubits.astype(np.int64)
        self._qpus = qpus = np.zeros(len(slots), QPU)
        # Refinement can fill a QPU up to its share, so none counts as emptier than that.
        free_counts = slots - np.bincount(placement, minlength=len(slots))
        free_shares = slots * free_counts.sum() // slots.sum()
        qpus["scarcity"] = np.ldexp(1.0, -np.minimum(free_counts, free_shares))
        qpus["stall_count"] = hardware.comm_qubits.clip(1, hardware.link.max_parallel_attempts)
        hold_rates = rates[1] + qpus["scarcity"] * (0.5 / hardware.link.memory_t2 - rates[1])
        self._dephasing = dephasing = hardware.qpu_table["attempt_dephasing"]
        qpus["hold_phase"] = hold_rates * timing.duration_s + dephasing * timing.attempt_count
        qpus["x_excess"], qpus["z_excess"] = (rates.T - self._waiting_rates).T * timing.duration_s

        edges, self._walks = faults.edges, faults.select_walks(hardware)
        self.walk_work = edges.predictor.work if edges else 0
        self._edge_classes: EdgeClasses | None = None
        self._edges = slice(FIRST_EDGE, FIRST_EDGE + (len(edges.shares) if edges else 0))
        self.stays = slice(self._edges.stop, self._edges.stop + len(slots))
        self._attempts = slice(self.stays.stop, self.stays.stop + len(slots) * dephasing.any())
        self._loads, self._switch_count = slice(self._attempts.stop, -1), len(hardware.switch_table)
        capacities = np.append(hardware.switch_table["analyzer_count"], qpus["stall_count"])
        self._resources = np.zeros(self._attempts.stop + len(capacities) + 1, RESOURCE)
        self.edge_weights, self.failure_errors_per_s, self.pair_value = np.zeros(0), 0.0, 0.0
        scales, curves = self._resources["scale"], self._resources["curve"]
        scales[:], curves[self._loads], curves[self.stays] = 1, EIGHTH_POWER, POSITIVE_PART
        curves[self._edges] = LINEAR_EDGE_WEIGHT if self._walks is NOISY_WALKS else EDGE_WEIGHT
        scales[self._edges] = edges.shares if edges else 0
        scales[self._loads] = 1 / capacities

    def create_usage(self, entries: Array, nets: Array, values: Array) -> NetUsage:
        """Return the resources that `nets` use under `values`."""
        qpus, resources = self._qpus, self._resources.copy()
        count = len(resources)
        changes = np.zeros(count), np.zeros(count, np.uint8), np.zeros(count + 2, np.int32)
        has_excess = bool(qpus["x_excess"].any() or qpus["z_excess"].any())
        table = self._faults.table
        # Charging writes to the entries, which threads share. `copy` would go field by field.
        entries = entries.view(np.uint8).copy().view(entries.dtype)
        waits = np.zeros(0)
        if self._dephasing.any():
            waits = np.repeat(nets["weight"], nets["stop"] - nets["start"]) * entries["wait"]
            waits[nets["stop"] - 1] = 0
        tables = (table, self.routes, qpus, resources, *changes, waits)
        usage = NetUsage(entries, values, *tables, self._switch_count, has_excess, self.stays.start)
        charge_nets(usage, nets)
        return usage

    def list_unequal_qpus(self) -> Array:
        """Return shape (n, 2): the pairs of QPUs whose exchange can change the objective."""
        links = self.routes["cost"] + self.routes["load"] + self.routes["flip"]
        np.fill_diagonal(links, links.max(axis=1))
        # `scarcity` follows the qubits, so only the slots count.
        values = (self._qpus[name] for name in ("stall_count", "x_excess", "z_excess"))
        switches = self.routes["switch"].copy()
        np.fill_diagonal(switches, switches.max(axis=1))
        rows = np.column_stack([links, switches, self._slots, self._dephasing, *values])
        # Sorting equal rows by their columns takes seconds for 1,000 QPUs, unlike by their bytes.
        _, firsts, kinds, _ = np.unique_all(rows.view(f"V{rows[0].nbytes}").ravel())
        kinds = np.unique(rows[firsts], axis=0, return_inverse=True)[1][kinds]
        return np.argwhere(kinds[:, None] < kinds)

    def compute_load(self, resources: Array) -> float:
        """Return a smooth maximum of the seconds that each QPU or switch needs for its pairs."""
        times = (resources["amount"] * resources["scale"])[self._loads]
        return math.sqrt(math.sqrt(math.sqrt(np.square(np.square(np.square(times))).sum())))

    def linearize(self, usage: NetUsage) -> float:
        """Return the objective, and set the prices to its derivatives in units of a mean pair."""
        amounts, prices = usage.resources["amount"], usage.resources["price"]
        load = self.compute_load(usage.resources)
        waiting_s = self._timing.load_factor * load
        prices[:], duration_s = 0, self._timing.local_s + waiting_s
        value, time_price, pair_total = 0.0, 0.0, 0.0
        if self._objective == "duration":
            value, time_price = duration_s, 1.0
        elif self._objective != "ebits":
            value, time_price, pair_total = self._price_faults(usage, duration_s)
            value += self.failure_errors_per_s * duration_s
            time_price += self.failure_errors_per_s
        prices[-1] = _TIE_BREAK_SHARE * value or 1.0
        value += float(prices[-1] * amounts[-1])
        factor = 1.0
        if self._penalty:
            ebits = self._timing.ebit_factor * amounts[-1]
            factor, ebit_exponent, time_exponent = self._penalty.compute_factor(ebits, duration_s)
            prices[-1] += ebit_exponent * value / (amounts[-1] or 1)
            time_price += time_exponent * value / (duration_s or 1)
        if load:
            eighth_power = np.square(np.square(np.square(load)))
            prices[self._loads] = time_price * waiting_s / (8 * eighth_power)
        if amounts[-1]:
            total = pair_total + time_price * waiting_s + float(prices[-1] * amounts[-1])
            prices *= amounts[-1] / total
            self.pair_value = factor * total / amounts[-1]
        return factor * value

    def _sum_dephasing(self, usage: NetUsage) -> Array:
        """Return by fault class the Z errors that attempts cause on waiting qubits."""
        if not len(usage.waits):
            return np.zeros(self._edges.stop)
        error_counts = self._dephasing * usage.resources["amount"][self._attempts]
        weights = usage.waits * error_counts[usage.values[usage.entries["own"]] * (usage.waits > 0)]
        return np.bincount(usage.entries["z_class"], weights, self._edges.stop)

    def _price_attempts(self, usage: NetUsage, fault_prices: Array) -> float:
        """Set the attempts' prices from those of one fault of each class, and return their cost."""
        if not len(usage.waits):
            return 0.0
        attempts, qpus = usage.resources[self._attempts], usage.values[usage.entries["own"]]
        weights = usage.waits * fault_prices[usage.entries["z_class"]]
        sums = np.bincount(qpus * (usage.waits > 0), weights, len(attempts))
        attempts["price"] = self._dephasing * sums
        return float((attempts["price"] * attempts["amount"]).sum())

    def _list_edge_classes(self) -> EdgeClasses:
        edges = self._faults.edges
        assert edges is not None
        errors, _, classes, scales, _ = edges.predictor
        return EdgeClasses(
            edges.shares,
            edges.probabilities,
            (edges.exposures * self._waiting_rates[:, None]).sum(axis=0),
            classes.astype(np.int64),
            scales,
            classes[errors.is_undetectable].astype(np.int64),
            self._walks is NOISY_WALKS,
        )

    def _price_faults(self, usage: NetUsage, duration_s: float) -> tuple[float, float, float]:
        """Return the objective, its derivative by the duration, and the pairs' share of it."""
        resources, edges = usage.resources, self._faults.edges
        amounts, prices = resources["amount"], resources["price"]
        if edges is None:
            prices[OTHER_FAULT], prices[COMPOUND_FAULT] = 1, self._compound_weight
            time_price = self._faults.waits.sum() * self._waiting_rates.sum()
            self._price_attempts(usage, prices[:FIRST_EDGE])
            pair_total = (prices * amounts).sum()
            return pair_total + time_price * duration_s, time_price, pair_total
        classes = self._edge_classes = self._edge_classes or self._list_edge_classes()
        rows, dephasing = resources[self._edges], self._sum_dephasing(usage)[self._edges]
        weights, fault_weights = np.empty(len(rows)), np.empty((2, len(classes.classes)))
        weigh_edges(classes, rows, (float(duration_s), dephasing), weights, fault_weights)
        self.edge_weights, gradient = fault_weights[0], np.zeros(len(classes.classes))
        value = edges.predictor.errors.count_errors(fault_weights[1], gradient, self._walks)
        fault_prices = np.zeros(self._edges.stop)
        exposed_errors, pair_total, time_price, total_amount = price_edges(
            classes, rows, weights, gradient, fault_prices[self._edges]
        )
        # A fault that is no edge counts as the two that it would split into.
        prices[OTHER_FAULT] = 2 * pair_total / (total_amount or 1)
        prices[COMPOUND_FAULT] = prices[OTHER_FAULT] / 2 * self._compound_weight
        value += exposed_errors + (prices[:FIRST_EDGE] * amounts[:FIRST_EDGE]).sum()
        return value, time_price, pair_total + self._price_attempts(usage, fault_prices)
