"""What a solution uses: the pairs of each net, with their faults and their load on each QPU.

A *variable* is either the QPU of a qubit during one time bin, or the *choice* of the gates with one
label: `side | mode << 1`, for the operand that goes to the other's QPU and how. A *net* is one
segment of a qubit: an entry per pin, and a last entry for the pin that follows, to which the qubit
may have to move.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.simulation.kernels.simd import prefetch
from qpunet.simulation.planner.faults import COMPOUND_FAULT, find_row
from qpunet.support.arrays import Array

NO_VARIABLE = -1

# Modes. A copy serves a further gate never, if its flip stays native, or always.
UNSHARED, SHARED_IF_NATIVE, SHARED, TELEPORTED = range(4)

_MAX_REPEATER_COUNT = 8
"""Further repeaters of a route get no load, which bounds the work for one pair."""
_MAX_COMPOUND_LENGTH = 16
"""After this many gates without a native flip, a copy is not extended further."""

ENTRY = np.dtype(
    [("flip_signature", "i8"), ("stay", "f8"), ("wait", "f4")]
    + [(name, "i4") for name in ("flip_class", "phase_class", "x_class", "z_class")]
    + [(name, "i4") for name in ("own", "partner", "choice", "state_qpu", "gate_qpu")]
    + [(name, "i1") for name in ("side", "is_grouped", "keeps", "is_served")]
    + [("is_raw_pair", "i4")]
)
"""A pin. `own`, `partner` and `choice` are variables, and a net's last entry has `NO_VARIABLE` if
the lifetime ends. The faults and `wait` are from `FaultModel`, and `stay` from `compute_stays`.
`is_grouped` says that the previous pin is in the same native gate. `charge_net` sets the QPUs of
the qubit's state and of the gate, whether the copy stays open after the gate, and whether an
earlier copy serves the gate or move."""

NET = np.dtype(
    [(name, "i4") for name in ("start", "stop", "weight", "is_charged")] + [("mark", "i8")]
)
"""A range of entries that occurs `weight` times. The other fields belong to the annealer."""

RESOURCE = np.dtype(
    [(name, "f8") for name in ("amount", "offset", "scale", "price", "cost", "new_cost")]
    + [("curve", "i8")]
)
"""A sum over nets. In order: the probability of each fault class, the change of each QPU's mean
qubit count, each QPU's attempts if they dephase, each switch's load in seconds of analyzers, each
QPU's in seconds of communication qubits, and the route costs."""

ROUTE = np.dtype(
    [(name, "f4") for name in ("cost", "load", "flip", "phase", "attempts", "switch_load")]
    + [("previous", "i4"), ("switch", "i4")]
)
"""A pair between two QPUs: its cost, its load at each end, the probabilities of its error's parts,
and the last QPU before the second on a shortest route. A link also has its attempts, its switch or
-1, and its load there."""

QPU = np.dtype(
    [(name, "f8") for name in ("scarcity", "stall_count", "hold_phase", "x_excess", "z_excess")]
)
"""The probability that a QPU has no data slot for a guest, the communication qubits that stall
while it frees one, the phase errors of a copy that stays there for a whole shot, and how many more
errors a qubit has in a shot than on the best QPU."""


class NetUsage(NamedTuple):
    """What `charge_net` reads and writes.

    Attributes:
        values: int32 per variable.
        routes: `ROUTE`, shape (qpu_count, qpu_count).
        changes: by resource, the sum of its charges until the caller resets it. It is no field of
            `RESOURCE`, so that it fits the processor's first cache.
        is_changed: uint8, by resource.
        changed: int32: a count, and then the resources whose `is_changed` is set.
        waits: by entry, its wait times its net's weight. Empty unless attempts dephase.
        first_stay: the resource of the first QPU's mean qubit count.
    """

    entries: Array
    values: Array
    fault_table: Array
    routes: Array
    qpus: Array
    resources: Array
    changes: Array
    is_changed: Array
    changed: Array
    waits: Array
    switch_count: int
    has_excess: bool
    first_stay: int


@inline_int64_kernel
def _charge_resource(usage: NetUsage, resource: int, amount: float) -> None:
    index, count = np.uint32(resource), usage.changed[0]
    usage.changes[index] += amount
    usage.changed[np.uint32(count + 1)] = resource
    usage.changed[0] = count + 1 - usage.is_changed[index]
    usage.is_changed[index] = 1


@inline_int64_kernel
def charge_stay(usage: NetUsage, source: int, target: int, stay: float) -> None:
    """Count `stay` of a qubit on QPU `target` instead of on `source`."""
    _charge_resource(usage, usage.first_stay + source, -stay)
    _charge_resource(usage, usage.first_stay + target, stay)


@inline_int64_kernel
def _charge_load(usage: NetUsage, qpu: int, load: float) -> None:
    """A negative `qpu` is one of the resources before the QPUs' loads."""
    _charge_resource(usage, len(usage.resources) - 1 - len(usage.qpus) + qpu, load)


@int64_kernel
def _charge_hops(usage: NetUsage, source: int, target: int, weight: float) -> None:
    """Charge the analyzers and the attempts of a pair's hops."""
    for _ in range(_MAX_REPEATER_COUNT + 1):
        previous = int(usage.routes[source, target].previous)
        if target == source or previous < 0:
            break
        hop = usage.routes[previous, target]
        if hop.switch >= 0:
            _charge_load(usage, hop.switch - usage.switch_count, hop.switch_load * weight)
        if len(usage.waits):
            offset = usage.switch_count + len(usage.qpus)
            _charge_load(usage, previous - offset, hop.attempts * weight)
            _charge_load(usage, target - offset, hop.attempts * weight)
        target = previous


@inline_int64_kernel
def _charge_pair(
    usage: NetUsage, source: int, target: int, flip_class: int, phase_class: int, weight: float
) -> None:
    route = usage.routes[np.uint32(source), np.uint32(target)]
    prefetch(usage.resources, flip_class)
    prefetch(usage.resources, phase_class)
    _charge_resource(usage, flip_class, route.flip * weight)
    _charge_resource(usage, phase_class, route.phase * weight)
    _charge_resource(usage, len(usage.resources) - 1, route.cost * weight)
    _charge_load(usage, source, route.load * weight)
    _charge_load(usage, target, route.load * weight)
    if usage.switch_count or len(usage.waits):
        _charge_hops(usage, source, target, weight)
    repeater = route.previous
    for _ in range(_MAX_REPEATER_COUNT):
        if repeater < 0 or repeater == source:
            break
        _charge_load(usage, repeater, 2 * route.load * weight)  # It holds the ends of two hops.
        repeater = usage.routes[source, repeater].previous


@inline_int64_kernel
def _find_last_use(usage: NetUsage, first: int, stop: int) -> tuple[Any, Any]:
    """Return the last entry that the copy for entry `first` serves, and the signature of its flip.

    That entry may be a move to the copy's QPU, which needs no pair. The copy's flip then spreads to
    every later gate, so it must be harmless so far.
    """
    entries = usage.entries
    qpu, mode = entries[first].gate_qpu, usage.values[entries[first].choice] >> 1
    last, last_signature = first, entries[first].flip_signature
    signature, compound_length = last_signature, 0
    for index in range(first + 1, stop):
        entry = entries[np.uint32(index)]
        if entry.state_qpu == qpu:
            if signature == 0 and compound_length == 0 and mode != UNSHARED:
                last = index
            break
        if entry.gate_qpu == qpu and index + 1 < stop:
            mode = usage.values[entry.choice] >> 1
            if (
                mode == UNSHARED and not entry.is_grouped
            ) or compound_length > _MAX_COMPOUND_LENGTH:
                break
            signature ^= entry.flip_signature
            compound_length += 1
            row = usage.fault_table[find_row(usage.fault_table, signature)]
            if mode == SHARED or entry.is_grouped or signature == 0 or row.is_native:
                last, last_signature, compound_length = index, signature, 0
    return last, last_signature


@inline_int64_kernel
def _charge_copy(usage: NetUsage, first: int, stop: int, weight: float) -> None:
    """Charge the copy that entry `first` opens, and mark the entries that it serves."""
    opening = usage.entries[first]
    source, target, flip_class = opening.state_qpu, opening.gate_qpu, opening.flip_class
    last, signature = _find_last_use(usage, first, stop)
    if last > first:
        route, qpu = usage.routes[source, target], usage.qpus[target]
        row = usage.fault_table[find_row(usage.fault_table, signature)]
        flip_class = COMPOUND_FAULT if row.signature != signature else row.fault_class
        for index in range(first, last + 1):
            entry = usage.entries[np.uint32(index)]
            if index < last:
                _charge_resource(usage, opening.phase_class, qpu.hold_phase * entry.wait * weight)
                _charge_load(usage, target, qpu.scarcity * route.load * (entry.wait > 0) * weight)
            if entry.state_qpu == target:
                entry.is_served |= 2
            elif entry.gate_qpu == target:
                entry.keeps = index < last
                entry.is_served |= 1
                if flip_class == COMPOUND_FAULT:
                    _charge_resource(usage, entry.flip_class, route.flip * weight)
    _charge_pair(usage, source, target, flip_class, opening.phase_class, weight)


@inline_int64_kernel
def _locate_pins(usage: NetUsage, start: int, stop: int) -> bool:
    """Set the QPUs of a net's entries, and return whether it spans several."""
    entries, values = usage.entries, usage.values
    first_qpu, is_remote = values[np.uint32(entries[np.uint32(start)].own)], False
    for index in range(start, stop - 1):
        entry = entries[np.uint32(index)]
        own, partner = values[np.uint32(entry.own)], values[np.uint32(entry.partner)]
        choice = values[np.uint32(entry.choice)]
        entry.gate_qpu = partner if choice & 1 == entry.side else own
        is_moved = (choice >> 1 == TELEPORTED) & (entry.is_raw_pair == 0)
        entry.state_qpu = entry.gate_qpu if is_moved else own
        entry.keeps = entry.is_served = 0
        is_remote |= (own != first_qpu) | (entry.gate_qpu != first_qpu)
    last, following = entries[np.uint32(stop - 2)], entries[np.uint32(stop - 1)]
    following.state_qpu = last.state_qpu if following.own == NO_VARIABLE else values[following.own]
    following.is_served = 0
    return bool(is_remote or following.state_qpu != first_qpu)


@inline_int64_kernel
def charge_net(usage: NetUsage, start: int, stop: int, weight: float) -> bool:
    """Add `weight` occurrences of a net to the resources. Return False if it uses none.

    A teleported qubit counts as leaving its own QPU and returning within the net, even where the
    router needs no pair for that. Otherwise it could stay away for good and evade the QPUs' limits.
    """
    if not (_locate_pins(usage, start, stop) or usage.has_excess):
        return False
    previous = usage.entries[np.uint32(start)]
    source = usage.values[previous.own]
    for index in range(start, stop):
        entry = usage.entries[np.uint32(index)]
        target, qpu = entry.state_qpu, usage.qpus[np.uint32(entry.state_qpu)]
        if source != target and not entry.is_served & 2:
            # A guest on a full QPU makes the router move another qubit, and the QPU's other moves
            # wait for the slot that this frees.
            scarcity = qpu.scarcity * (target != usage.values[entry.own])
            _charge_pair(
                usage, source, target, previous.x_class, previous.z_class, weight * (1 + scarcity)
            )
            _charge_load(
                usage,
                target,
                usage.routes[source, target].load * qpu.stall_count * scarcity * weight,
            )
        if index + 1 == stop:
            break
        if target != usage.values[entry.own]:
            charge_stay(usage, usage.values[entry.own], target, entry.stay * weight)
        if usage.has_excess:
            _charge_resource(usage, entry.x_class, qpu.x_excess * entry.wait * weight)
            _charge_resource(usage, entry.z_class, qpu.z_excess * entry.wait * weight)
        if entry.gate_qpu != target and not entry.is_served & 1:
            _charge_copy(usage, index, stop, weight)
        previous, source = entry, target
    return True


@int64_kernel
def charge_nets(usage: NetUsage, nets: Array) -> None:
    """Set each resource's `amount` to the sum over `nets`."""
    for net in nets:
        net.is_charged = charge_net(usage, net.start, net.stop, float(net.weight))
    for index, row in enumerate(usage.resources):
        row.amount, usage.changes[index], usage.is_changed[index] = usage.changes[index], 0.0, 0
    usage.changed[0] = 0
