"""The cost that refinement minimises: a sum over nets of the pairs that each one uses.

A *variable* is either the QPU of a qubit's root during one time bin, or the side (0 or 1) of the
operand that the gates with one label copy when they are remote. A *net* is one segment of a qubit:
an entry per pin, and a last entry for the pin that follows, to which the root may have to move.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.compiler.planning.signatures import classify_fault
from qpunet.jit import inline_int64_kernel, int64_kernel

NO_VARIABLE = -1
_MAX_RELAY_COUNT = 8
"""Further relays of a route get no load, which bounds the work for one pair."""

ENTRY = np.dtype(
    [("copy_fault", "i8")]
    + [(name, "i4") for name in ("copy_class", "phase_class", "flip_class")]
    + [(name, "i4") for name in ("root", "partner", "label", "depth")]
    + [("side", "i2"), ("keeps", "i2")]
)
"""A pin. `root`, `partner` and `label` are variables, and the pin's qubit is the copied operand if
`label` has the value `side`. A net's last entry has the root `NO_VARIABLE` if the lifetime ends.
`evaluate_net` sets `keeps` of each copied pin: whether the copy stays open after it. The signature
`copy_fault` and the classes are from `Signatures`; a copy's fault is the partner's phase fault."""

NET = np.dtype([("start", "i4"), ("stop", "i4"), ("weight", "i8"), ("cost", "i8"), ("mark", "i8")])
"""A range of entries that occurs `weight` times. `cost` and `mark` belong to the annealer."""

_COPY_FIELDS = ("fault", "hold", "run_fault", "run_cost", "run_count", "source", "first", "last")
QPU = np.dtype([(name, "i8") for name in (*_COPY_FIELDS, "load_change", "is_changed")])
"""Scratch values of one QPU.

During a net, the entries `first` to `last` that need the qubit's copy here either share one copy,
with `fault` and `hold`, or form `run_count` greedy runs with a copy each. `run_count` is 0 between
nets. `load_change` accumulates pairs until the caller resets it."""


class Prices(NamedTuple):
    """Integer costs in the units of `Network.pair_costs`.

    Attributes:
        may_copy: if false, the "copied" operand visits the other's QPU by state teleportation.
        hold: the cost of keeping a copy for one unit of depth.
        visit: the cost of the data slot that a visit needs.
    """

    may_copy: bool
    hold: int
    visit: int


class Evaluator(NamedTuple):
    """What a net's cost depends on, and scratch arrays.

    Attributes:
        values: int32 per variable.
        fault_table: `Signatures.table`.
        fault_costs: int64 per fault class: what one part of a pair's error costs there.
        label_costs: int64 per variable: what a pair at the gates with that label costs in addition.
        qpus: `QPU` rows.
        changed_qpus: int32: a count, and then the QPUs whose `is_changed` is set.
    """

    prices: Prices
    entries: Array
    values: Array
    pair_costs: Array
    previous_qpus: Array
    fault_table: Array
    fault_costs: Array
    label_costs: Array
    qpus: Array
    changed_qpus: Array


@inline_int64_kernel
def _locate_pin(evaluator: Evaluator, entry: Row) -> tuple[Any, Any]:
    """Return the QPU of the pin's root during its gate, and that of the root or copy in use."""
    root = np.int64(evaluator.values[entry.root])
    host = np.int64(evaluator.values[entry.partner])
    if root == host or evaluator.values[entry.label] != entry.side:
        return root, root
    return root if evaluator.prices.may_copy else host, host


@inline_int64_kernel
def _add_load(evaluator: Evaluator, qpu: int, load: int) -> None:
    row = evaluator.qpus[qpu]
    row.load_change += load
    if not row.is_changed:
        row.is_changed = 1
        evaluator.changed_qpus[0] += 1
        evaluator.changed_qpus[evaluator.changed_qpus[0]] = qpu


@inline_int64_kernel
def _charge_pairs(evaluator: Evaluator, source: int, target: int, load: int) -> None:
    """Add `load` to both QPUs, and twice that to each relay, which holds the ends of two hops."""
    if load:
        _add_load(evaluator, source, load)
        _add_load(evaluator, target, load)
        relay = target
        for _ in range(_MAX_RELAY_COUNT):
            relay = int(evaluator.previous_qpus[source, relay])
            if relay < 0 or relay == source:
                break
            _add_load(evaluator, relay, 2 * load)


@inline_int64_kernel
def _price_fault(evaluator: Evaluator, signature: int) -> int:
    return int(evaluator.fault_costs[classify_fault(evaluator.fault_table, signature)])


@inline_int64_kernel
def _price_pair(evaluator: Evaluator, source: int, target: int, entry: Row, flip_class: int) -> int:
    """Return the cost of a pair whose error has `flip_class` and the phase class of `entry`."""
    fault_cost = evaluator.fault_costs[flip_class] + evaluator.fault_costs[entry.phase_class]
    return int(
        evaluator.pair_costs[source, target] + fault_cost + evaluator.label_costs[entry.label]
    )


@inline_int64_kernel
def _use_copy(evaluator: Evaluator, index: int, source: int, host: int) -> None:
    """Add entry `index` to the gates that need a copy on `host`."""
    copy, entry = evaluator.qpus[host], evaluator.entries[index]
    entry.keeps = 0
    cost = _price_pair(evaluator, source, host, entry, entry.copy_class)
    if copy.run_count == 0:
        copy.fault = copy.run_fault = entry.copy_fault
        copy.hold, copy.run_cost = 0, cost
        copy.run_count, copy.source, copy.first = 1, source, index
    else:
        previous = evaluator.entries[copy.last]
        hold = evaluator.prices.hold * (entry.depth - previous.depth)
        copy.fault ^= entry.copy_fault
        copy.hold += hold
        shared_cost = hold - _price_fault(evaluator, copy.run_fault)
        copy.run_fault ^= entry.copy_fault
        shared_cost += _price_fault(evaluator, copy.run_fault)
        if shared_cost < cost:
            previous.keeps = 1
        else:
            copy.run_fault = entry.copy_fault
            copy.run_count += 1
        copy.run_cost += min(shared_cost, cost)
    copy.last = index


@inline_int64_kernel
def _settle_copy(evaluator: Evaluator, host: int, load: int) -> int:
    """Return the cost of the cheaper way to serve the gates that need a copy on `host`."""
    copy = evaluator.qpus[host]
    pair_count, cost = copy.run_count, copy.run_cost
    copy.run_count = 0
    if pair_count > 1:
        first = evaluator.entries[copy.first]
        shared_class = classify_fault(evaluator.fault_table, copy.fault)
        shared_cost = copy.hold + _price_pair(evaluator, copy.source, host, first, shared_class)
        if shared_cost < cost:
            pair_count, cost = 1, shared_cost
            for entry in evaluator.entries[copy.first : copy.last]:
                entry.keeps |= evaluator.values[entry.partner] == host
    _charge_pairs(evaluator, copy.source, host, pair_count * load)
    return int(cost)


@inline_int64_kernel
def _move_root(evaluator: Evaluator, index: int, source: int, target: int, load: int) -> int:
    """Return the cost of moving the root before entry `index`: no pair if a copy can take over.

    A promoted copy's fault spreads to every later gate, so only a harmless copy is promoted.
    """
    copy, last = evaluator.qpus[target], evaluator.entries[index - 1]
    copy_cost, move_cost = 0, _price_pair(evaluator, source, target, last, last.flip_class)
    if copy.run_count:
        copy_cost = _settle_copy(evaluator, target, load)
        previous = evaluator.entries[copy.last]
        hold = evaluator.prices.hold * (evaluator.entries[index].depth - previous.depth)
        if copy.fault == 0 and hold < move_cost:
            previous.keeps = 1
            return int(copy_cost + hold)
    _charge_pairs(evaluator, source, target, load)
    return copy_cost + move_cost


@inline_int64_kernel
def evaluate_net(evaluator: Evaluator, start: int, stop: int, load: int) -> int:
    """Return the cost of one occurrence of a net, and add `load` per pair to each end's QPU."""
    entries, values = evaluator.entries, evaluator.values
    cost, previous_root, has_copies = 0, -1, False
    for index in range(start, stop):
        entry = entries[index]
        if entry.root == NO_VARIABLE:
            break
        root, host = _locate_pin(evaluator, entry)
        is_own_pin = index + 1 < stop
        if is_own_pin and root != values[entry.root]:
            cost += evaluator.prices.visit
        if root != previous_root and index > start:
            cost += _move_root(evaluator, index, previous_root, root, load)
        previous_root = root
        if is_own_pin and host != root:
            _use_copy(evaluator, index, root, host)
            has_copies = True
    if has_copies:
        for index in range(start, stop - 1):
            host = values[entries[index].partner]
            if evaluator.qpus[host].run_count:
                cost += _settle_copy(evaluator, host, load)
    return cost


@int64_kernel
def evaluate_nets(evaluator: Evaluator, nets: Array, load: int) -> int:
    """Set every net's `cost`, and return their weighted sum."""
    total = 0
    for net in nets:
        net.cost = evaluate_net(evaluator, net.start, net.stop, load * net.weight)
        total += net.cost * net.weight
    return total


@int64_kernel
def count_faults(evaluator: Evaluator, nets: Array, counts: Array) -> None:
    """Add the two parts of the pairs' errors to the two rows of `counts`, by fault class.

    The first row is for flip and copy faults. `evaluate_nets` must have set `keeps`.
    """
    entries, values, table = evaluator.entries, evaluator.values, evaluator.fault_table
    for net in nets:
        previous_root = -1
        for index in range(net.start, net.stop):
            entry = entries[index]
            if entry.root == NO_VARIABLE:
                break
            root, host = _locate_pin(evaluator, entry)
            if root != previous_root and index > net.start:
                counts[0, entries[index - 1].flip_class] += net.weight
                counts[1, entries[index - 1].phase_class] += net.weight
            previous_root = root
            if host != root and index + 1 < net.stop:
                copy = evaluator.qpus[host]
                copy.fault = entry.copy_fault ^ (copy.fault if copy.run_count else 0)
                copy.run_count = entry.keeps
                if not entry.keeps:
                    counts[0, classify_fault(table, copy.fault)] += net.weight
                    counts[1, entry.phase_class] += net.weight
        for index in range(net.start, net.stop - 1):
            evaluator.qpus[values[entries[index].partner]].run_count = 0
