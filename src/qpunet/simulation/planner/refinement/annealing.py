"""Simulated annealing over the variables of `nets`.

The cost is that of the resources, plus a penalty for each qubit beyond a QPU's limits in a bin.
Only the four basic operations and square roots are used, which IEEE 754 defines exactly.
"""

import functools
from decimal import Context
from typing import NamedTuple

import numpy as np

from qpunet.simulation.engine.streams import draw_bits
from qpunet.simulation.estimation.prediction_walks import compute_linear_weight, compute_weight
from qpunet.simulation.kernels.hints import keep_loops_rolled
from qpunet.simulation.kernels.jit import inline_kernel, leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.kernels.simd import prefetch
from qpunet.simulation.planner.refinement.nets import NetUsage, charge_net, charge_stay
from qpunet.support.arrays import Array, Row

THRESHOLD_COUNT = 256
_PREFETCH_DISTANCE = 4

# Values of `RESOURCE.curve`: the function of `offset + scale * amount` that `price` multiplies.
LINEAR, EDGE_WEIGHT, LINEAR_EDGE_WEIGHT, EIGHTH_POWER, POSITIVE_PART = range(5)

PROPOSAL = np.dtype(
    [(name, "i4") for name in ("own", "partner", "choice", "qubit", "size", "entry", "net")]
    + [(name, "i4") for name in ("bin", "first_bin", "last_bin")]
)
"""A pin around which changes are proposed. It repeats the variables of its entry, because most
proposals read nothing else. `size` qubits move together with its own, whose lifetime has pins from
`first_bin` to `last_bin`."""
OCCUPANCY = np.dtype([(name, "i4") for name in ("count", "minimum", "maximum", "weight")])
"""The qubits on one QPU in one bin."""
SEARCH = np.dtype([(name, "i8") for name in ("draw_count", "change_count", "net_count", "work")])


class Annealer(NamedTuple):
    """The state of a search.

    Attributes:
        frozen_count: the variables below this index keep their values.
        modes: int32: those that a choice may take.
        defaults: int32 per variable: the choice to which a local gate returns.
        bin_variables: int32, shape (bin_count, qubit_count): the variable of each qubit's QPU.
        variable_bins: the bin of each qubit that each variable locates.
        variable_nets: the nets that depend on each variable.
        variable_stays: per variable: the mean number of qubits that it locates.
        occupancies: `OCCUPANCY`, shape (bin_count, qpu_count).
        changes: int32 rows of (variable, its other value), for the current proposal.
        changed_nets: int32 rows of (net, its new `is_charged`), for the current proposal.
        search: one `SEARCH` row of counters.
    """

    frozen_count: int
    modes: Array
    defaults: Array
    nets: Array
    proposals: Array
    bin_variables: Array
    variable_bins: SetTable
    variable_nets: SetTable
    variable_stays: Array
    occupancies: Array
    changes: Array
    changed_nets: Array
    search: Array


@functools.cache
def list_thresholds() -> Array:
    """Return the quantiles of the cost increase that the Metropolis rule accepts at temperature 1.

    `decimal` rounds alike everywhere; libm does not.
    """
    context, fractions = Context(prec=12), (np.arange(THRESHOLD_COUNT) + 0.5) / THRESHOLD_COUNT
    return np.array([-float(context.ln(context.create_decimal(x))) for x in fractions.tolist()])


@inline_kernel
def _compute_bits(draw_index: int) -> int:
    return np.int64(draw_bits(np.uint64(0), np.uint64(draw_index)) >> np.uint64(2))  # type: ignore[return-value]


@inline_kernel
def _scale_bits(bits: int, count: int) -> int:
    """Map the low 30 bits to the range of `count`."""
    return (bits & 0x3FFFFFFF) * count >> 30


@inline_kernel
def _draw_bits(annealer: Annealer) -> int:
    """Return 62 random bits, and prefetch the proposal that a later draw would select."""
    search, proposals = annealer.search[0], annealer.proposals
    search.draw_count += 1
    upcoming_bits = _compute_bits(search.draw_count + _PREFETCH_DISTANCE)
    prefetch(proposals, _scale_bits(upcoming_bits, len(proposals)))
    return _compute_bits(search.draw_count)


@inline_kernel
def _add_change(annealer: Annealer, values: Array, variable: int, value: int) -> None:
    if variable >= annealer.frozen_count and values[variable] != value:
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
def _propose_choice(annealer: Annealer, usage: NetUsage, pin: Row, bits: int) -> None:
    """Send the pin's qubit in a random mode: for its gate, or for all of its net's on that QPU."""
    values, target = usage.values, usage.values[pin.partner]
    if values[pin.own] == target:
        values[pin.choice] = annealer.defaults[pin.choice]
        return
    net, mode = annealer.nets[pin.net], annealer.modes[(bits >> 1) % len(annealer.modes)]
    for index in range(net.start, net.stop - 1):
        other = usage.entries[index]
        if values[other.partner] == target and (index == pin.entry or bits & 1):
            _add_change(annealer, values, other.choice, other.side | mode << 1)


@inline_kernel
def _propose_change(annealer: Annealer, usage: NetUsage) -> None:
    """Change `usage.values` near a random pin, or leave them if nothing there is worth trying.

    The change is another choice, or a move of the qubit during a range of bins, to its partner's
    QPU or to its own in an adjacent bin. A full QPU may give a qubit in return.
    """
    bits, values = _draw_bits(annealer), usage.values
    pin = annealer.proposals[_scale_bits(bits, len(annealer.proposals))]
    source, target = values[pin.own], values[pin.partner]
    bin_count, qubit_count = annealer.bin_variables.shape
    if bits >> 30 & 3 == 0:
        _propose_choice(annealer, usage, pin, bits >> 32)
        return
    if bin_count > 1 and (source == target or bits >> 32 & 3 == 0):
        adjacent_bin = pin.bin - 1 if bits >> 34 & 1 else min(pin.bin + 1, bin_count - 1)
        target = values[annealer.bin_variables[adjacent_bin, pin.qubit]]
    if source == target:
        return
    # Each extent is the rest of the lifetime, 0, or roughly log-uniform.
    extents = _draw_bits(annealer)
    start = pin.bin - (bits >> 35 & 1) * (1 + (extents >> 6 & (1 << (extents & 7)) - 1))
    stop = pin.bin + 1 + (bits >> 36 & 1) * (1 + (extents >> 14 & (1 << (extents >> 3 & 7)) - 1))
    start = min(pin.first_bin, pin.bin) if extents >> 22 & 3 == 0 else start
    stop = max(pin.last_bin, pin.bin) + 1 if extents >> 23 & 3 == 0 else stop
    occupancy = annealer.occupancies[pin.bin, target]
    other_qubit = -1
    if occupancy.count + pin.size > occupancy.maximum and bits >> 37 & 1:
        for _ in range(4 * pin.size):
            qubit = _scale_bits(_draw_bits(annealer), qubit_count)
            if values[annealer.bin_variables[pin.bin, qubit]] == target:
                other_qubit = qubit
    for bin_index in range(max(start, 0), min(stop, bin_count)):
        _add_change(annealer, values, annealer.bin_variables[bin_index, pin.qubit], target)
        if other_qubit >= 0 and values[annealer.bin_variables[bin_index, other_qubit]] == target:
            _add_change(annealer, values, annealer.bin_variables[bin_index, other_qubit], source)


@inline_kernel
def _update_occupancies(annealer: Annealer, values: Array) -> int:
    """Count the changed qubits on their current QPUs. Return the change in weighted violations.

    The nth qubit beyond a limit counts n times. Otherwise it would pay to gather all on one QPU.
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
def _compute_cost(row: Row, change: float) -> float:
    value: float = row.offset + row.scale * (row.amount + change)
    if row.curve == EDGE_WEIGHT:
        value = compute_weight(value)
    elif row.curve == LINEAR_EDGE_WEIGHT:
        value = compute_linear_weight(value)
    elif row.curve == EIGHTH_POWER:
        for _ in range(3):
            value *= value
    elif row.curve == POSITIVE_PART:
        value = max(value, 0.0)
    return float(row.price * value)


@inline_kernel
def _evaluate_change(annealer: Annealer, usage: NetUsage) -> float:
    """Charge the difference that the proposal makes, and return the change in the cost."""
    search = annealer.search[0]
    offsets, net_indices = annealer.variable_nets
    for index in range(search.change_count):
        variable = annealer.changes[index, 0]
        stay = annealer.variable_stays[variable]
        if stay != 0:
            charge_stay(usage, annealer.changes[index, 1], usage.values[variable], stay)
        for position in range(offsets[variable], offsets[variable + 1]):
            net = annealer.nets[np.uint32(net_indices[np.uint32(position)])]
            if net.mark != search.draw_count:
                net.mark = search.draw_count
                annealer.changed_nets[search.net_count, 0] = net_indices[position]
                search.net_count += 1
                for entry in range(net.start, net.start + 4):
                    prefetch(usage.entries, entry)
    for sign in range(-1, 2, 2):
        _exchange_values(annealer, usage.values)
        for index in range(search.net_count):
            net = annealer.nets[annealer.changed_nets[index, 0]]
            if sign > 0 or net.is_charged:
                weight = float(sign * net.weight)
                annealer.changed_nets[index, 1] = charge_net(usage, net.start, net.stop, weight)
                search.work += net.stop - net.start
    cost_change = 0.0
    for index in range(1, usage.changed[0] + 1):
        resource = np.uint32(usage.changed[index])
        row, change = usage.resources[resource], usage.changes[resource]
        row.new_cost = _compute_cost(row, change) if change else row.cost
        cost_change += row.new_cost - row.cost
    return cost_change


@inline_kernel
def _finish_proposal(annealer: Annealer, usage: NetUsage, is_accepted: bool) -> None:
    """Keep or undo the current proposal."""
    search = annealer.search[0]
    if is_accepted:
        for index in range(search.net_count):
            net = annealer.nets[annealer.changed_nets[index, 0]]
            net.is_charged = annealer.changed_nets[index, 1]
    else:
        _exchange_values(annealer, usage.values)
        _update_occupancies(annealer, usage.values)
    for index in range(1, usage.changed[0] + 1):
        resource = np.uint32(usage.changed[index])
        if is_accepted:
            row = usage.resources[resource]
            row.amount, row.cost = row.amount + usage.changes[resource], row.new_cost
        usage.changes[resource], usage.is_changed[resource] = 0.0, 0
    usage.changed[0] = search.change_count = search.net_count = 0


@leaf_kernel
def anneal_stage(
    annealer: Annealer, usage: NetUsage, thresholds: Array, violation_cost: float, work: int
) -> None:
    """Try proposals at one temperature until about `work` entries have been evaluated.

    Args:
        thresholds: `list_thresholds` times the temperature.
    """
    keep_loops_rolled()
    for row in usage.resources:
        row.cost = _compute_cost(row, 0.0)
    search = annealer.search[0]
    search.work = 0
    while search.work < work:
        search.work += 1
        _propose_change(annealer, usage)
        count = search.change_count
        if count > 2 and _scale_bits(_draw_bits(annealer), count * count) >= 8:
            # Long moves take long to evaluate and are rarely accepted, so most are dropped.
            _exchange_values(annealer, usage.values)
            search.work, search.change_count = search.work + count // 4, 0
        elif count:
            margin = thresholds[_draw_bits(annealer) % THRESHOLD_COUNT]
            margin -= violation_cost * _update_occupancies(annealer, usage.values)
            _finish_proposal(annealer, usage, _evaluate_change(annealer, usage) <= margin)
