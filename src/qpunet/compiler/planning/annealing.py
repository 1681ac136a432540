"""Simulated annealing over the variables of `nets`, in integer arithmetic.

The cost is that of the nets, plus a penalty for each root beyond a QPU's limits in a time bin, plus
a convex penalty on each QPU's pair count, which stands for the wait of the busiest QPU.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.planning.cooling import THRESHOLD_COUNT
from qpunet.compiler.planning.nets import Evaluator, evaluate_net
from qpunet.decoding.set_table import SetTable
from qpunet.engine.streams import draw_bits
from qpunet.jit import inline_kernel, leaf_kernel

LOAD_UNIT = 16
"""The load of one pair."""
PRICE_BITS = 32
"""The fraction bits of `LOAD.price`."""

PROPOSAL = np.dtype(
    [(name, "i4") for name in ("qubit", "bin", "root", "partner", "label", "default_side")]
)
"""A pin around which changes are proposed. `root`, `partner` and `label` are variables."""
OCCUPANCY = np.dtype([(name, "i4") for name in ("count", "minimum", "maximum", "weight")])
"""The roots on one QPU in one bin."""
LOAD = np.dtype([(name, "i8") for name in ("load", "allowance", "price")])
"""One QPU's pairs, which cost `price * max(load - allowance, 0) ** 2`."""
SEARCH = np.dtype([(name, "i8") for name in ("draw_count", "change_count", "net_count", "work")])


class Annealer(NamedTuple):
    """The state of a search.

    Attributes:
        frozen_count: the variables below this index keep their values.
        load_unit: `LOAD_UNIT`, or 0 if loads have no price.
        root_variables: int32, shape (bin_count, qubit_count).
        variable_bins: the bins in which each variable is a qubit's root.
        variable_nets: the nets whose cost depends on each variable.
        occupancies: `OCCUPANCY`, shape (bin_count, qpu_count).
        changes: int32 rows of (variable, its other value), for the current proposal.
        changed_nets: int64 rows of (net, its new cost), for the current proposal.
        search: one `SEARCH` row of counters.
    """

    frozen_count: int
    load_unit: int
    nets: Array
    proposals: Array
    root_variables: Array
    variable_bins: SetTable
    variable_nets: SetTable
    occupancies: Array
    loads: Array
    changes: Array
    changed_nets: Array
    search: Array


@inline_kernel
def _draw(annealer: Annealer) -> int:
    """Return 62 random bits."""
    search = annealer.search[0]
    search.draw_count += 1
    return np.int64(draw_bits(np.uint64(0), np.uint64(search.draw_count)) >> np.uint64(2))  # type: ignore[return-value]


@inline_kernel
def _scale_bits(bits: int, count: int) -> int:
    """Map the low 30 bits to the range of `count`."""
    return (bits & 0x3FFFFFFF) * count >> 30


@inline_kernel
def _add_change(annealer: Annealer, values: Array, variable: int, value: int) -> None:
    search = annealer.search[0]
    annealer.changes[search.change_count, 0] = variable
    annealer.changes[search.change_count, 1] = values[variable]
    search.change_count += 1
    values[variable] = value


@inline_kernel
def _exchange_values(annealer: Annealer, values: Array) -> None:
    """Switch between the values before and after the current proposal."""
    for index in range(annealer.search[0].change_count):
        variable = annealer.changes[index, 0]
        values[variable], annealer.changes[index, 1] = annealer.changes[index, 1], values[variable]


@inline_kernel
def _propose(annealer: Annealer, values: Array) -> None:
    """Change `values` near a random pin, or leave them if nothing there is worth trying.

    The change is another side for the pin's gate, or a move of the qubit during a range of bins,
    to its partner's QPU or to its own in an adjacent bin. A full QPU may give a qubit in return.
    """
    bits = _draw(annealer)
    pin = annealer.proposals[_scale_bits(bits, len(annealer.proposals))]
    source, target = values[pin.root], values[pin.partner]
    bin_count, qubit_count = annealer.root_variables.shape
    if bits >> 30 & 3 == 0:
        if source == target:
            values[pin.label] = pin.default_side
        else:
            _add_change(annealer, values, pin.label, 1 - values[pin.label])
        return
    if bin_count > 1 and (source == target or bits >> 32 & 3 == 0):
        adjacent_bin = pin.bin - 1 if bits >> 34 & 1 else min(pin.bin + 1, bin_count - 1)
        target = values[annealer.root_variables[adjacent_bin, pin.qubit]]
    if source == target:
        return
    # Each extent is 0 half of the time, and otherwise roughly log-uniform.
    extents = _draw(annealer)
    start = pin.bin - (bits >> 35 & 1) * (1 + (extents >> 6 & (1 << (extents & 7)) - 1))
    stop = pin.bin + 1 + (bits >> 36 & 1) * (1 + (extents >> 14 & (1 << (extents >> 3 & 7)) - 1))
    occupancy = annealer.occupancies[pin.bin, target]
    other_qubit = -1
    if occupancy.count >= occupancy.maximum and bits >> 37 & 1:
        for _ in range(4):
            qubit = _scale_bits(_draw(annealer), qubit_count)
            if values[annealer.root_variables[pin.bin, qubit]] == target:
                other_qubit = qubit
    for bin_index in range(max(start, 0), min(stop, bin_count)):
        variable = annealer.root_variables[bin_index, pin.qubit]
        if variable >= annealer.frozen_count and values[variable] != target:
            _add_change(annealer, values, variable, target)
        if other_qubit >= 0:
            variable = annealer.root_variables[bin_index, other_qubit]
            if variable >= annealer.frozen_count and values[variable] == target:
                _add_change(annealer, values, variable, source)


@inline_kernel
def _update_occupancies(annealer: Annealer, values: Array) -> int:
    """Count the changed roots on their current QPUs. Return the change in weighted violations.

    The nth root beyond a limit counts n times. Otherwise it would pay to gather all on one QPU.
    """
    offsets, bins = annealer.variable_bins
    violations = 0
    for index in range(annealer.search[0].change_count):
        variable, old_qpu = annealer.changes[index, 0], annealer.changes[index, 1]
        for position in range(offsets[variable], offsets[variable + 1]):
            old = annealer.occupancies[bins[position], old_qpu]
            new = annealer.occupancies[bins[position], values[variable]]
            violations += new.weight * (
                max(new.count + 1 - new.maximum, 0) - max(new.minimum - new.count, 0)
            ) + old.weight * (max(old.minimum + 1 - old.count, 0) - max(old.count - old.maximum, 0))
            old.count -= 1
            new.count += 1
    return violations


@inline_kernel
def _evaluate_changed_nets(annealer: Annealer, evaluator: Evaluator) -> int:
    """List the nets that the proposal affects, and return the change in their cost."""
    search = annealer.search[0]
    offsets, net_indices = annealer.variable_nets
    cost_change = 0
    for index in range(search.change_count):
        variable = annealer.changes[index, 0]
        for position in range(offsets[variable], offsets[variable + 1]):
            net = annealer.nets[net_indices[position]]
            if net.mark != search.draw_count:
                net.mark = search.draw_count
                cost = evaluate_net(evaluator, net.start, net.stop, annealer.load_unit * net.weight)
                annealer.changed_nets[search.net_count, 0] = net_indices[position]
                annealer.changed_nets[search.net_count, 1] = cost
                search.net_count += 1
                search.work += net.stop - net.start
                cost_change += (cost - net.cost) * net.weight
    return cost_change


@inline_kernel
def _evaluate_load_change(annealer: Annealer, evaluator: Evaluator) -> int:
    """Subtract the changed nets' earlier loads, and return the change in the load penalty."""
    _exchange_values(annealer, evaluator.values)
    for index in range(annealer.search[0].net_count):
        net = annealer.nets[annealer.changed_nets[index, 0]]
        if net.cost:
            evaluate_net(evaluator, net.start, net.stop, -annealer.load_unit * net.weight)
            annealer.search[0].work += net.stop - net.start
    _exchange_values(annealer, evaluator.values)
    cost_change = 0
    for index in range(1, evaluator.changed_qpus[0] + 1):
        qpu = evaluator.changed_qpus[index]
        row = annealer.loads[qpu]
        before = max(row.load - row.allowance, 0)
        after = max(row.load + evaluator.qpus[qpu].load_change - row.allowance, 0)
        cost_change += (after - before) * ((after + before) * row.price >> PRICE_BITS // 2)
    return cost_change >> PRICE_BITS // 2


@inline_kernel
def _conclude(annealer: Annealer, evaluator: Evaluator, is_accepted: bool) -> None:
    """Keep or undo the current proposal."""
    search = annealer.search[0]
    if is_accepted:
        for index in range(search.net_count):
            annealer.nets[annealer.changed_nets[index, 0]].cost = annealer.changed_nets[index, 1]
    else:
        _exchange_values(annealer, evaluator.values)
        _update_occupancies(annealer, evaluator.values)
    for index in range(1, evaluator.changed_qpus[0] + 1):
        qpu = evaluator.changed_qpus[index]
        row = evaluator.qpus[qpu]
        annealer.loads[qpu].load += row.load_change * is_accepted
        row.load_change = row.is_changed = 0
    evaluator.changed_qpus[0] = search.change_count = search.net_count = 0


@leaf_kernel
def anneal_stage(
    annealer: Annealer,
    evaluator: Evaluator,
    thresholds: Array,
    violation_cost: int,
    max_load_gain: int,
    work: int,
) -> None:
    """Try proposals at one temperature until about `work` entries have been evaluated.

    Args:
        thresholds: `THRESHOLD_COUNT` quantiles of the cost increase that is accepted.
        max_load_gain: the most that the load penalty is assumed to fall. Proposals that are worse
            by more than this are rejected without computing it.
    """
    search = annealer.search[0]
    search.work = 0
    while search.work < work:
        search.work += 1
        _propose(annealer, evaluator.values)
        if search.change_count == 0:
            continue
        margin = thresholds[_draw(annealer) % THRESHOLD_COUNT]
        margin -= violation_cost * _update_occupancies(annealer, evaluator.values)
        margin -= _evaluate_changed_nets(annealer, evaluator)
        if annealer.load_unit and margin + max_load_gain >= 0:
            margin -= _evaluate_load_change(annealer, evaluator)
        _conclude(annealer, evaluator, margin >= 0)
