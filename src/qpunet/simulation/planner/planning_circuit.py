"""The circuit that the search sees: fewer repetitions, and for `accuracy` no logical basis.

The X and the Z memory of one code give the same planning circuit, and therefore the same plan.
"""

import dataclasses
import functools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import xxhash

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import Circuit, Parities
from qpunet.simulation.compiler.cache import StageCache
from qpunet.simulation.error_model.sensitivities import propagate_sensitivities
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.planner.interactions import (
    NO_PIN,
    UNRELATED,
    Interactions,
    extract_interactions,
)
from qpunet.simulation.planner.layers import (
    describe_gates,
    find_period,
    number_distinct,
    sort_distinct,
)
from qpunet.simulation.planner.logical_classes import (
    FlowFinder,
    RecordVectors,
    Window,
    create_parities,
    encode_records,
    find_window,
    mark_window,
    propagate_to_inputs,
    reduce_vectors,
    select_records,
)
from qpunet.simulation.planner.qubit_order import sort_detectors, sort_operations
from qpunet.simulation.planner.routing.assignment import Assignment
from qpunet.simulation.planner.undeclared_checks import list_undeclared_checks
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

_ROUND_COUNT, _MIN_PERIOD_COUNT = 8, 4
"""A circuit that repeats more often is planned on its last repetitions. A period in which each
gate occurs twice, as with alternating rounds, counts as two rounds."""
_MAX_OUTER_ROUND_COUNT = 16
"""Stabilizers are sought in at most this many rounds at each end, which takes quadratic time."""


@dataclasses.dataclass(frozen=True)
class PlanningCircuit:
    """A circuit whose two-qubit gates are the last ones of the input, after `sort_operations`.

    Attributes:
        period: the number of gates after which they repeat, or 0.
        skipped_gate_count: how many gates of the input it lacks; a multiple of `period`.
        operation_indices: the index of each operation, in the input's order.
        window: the rounds that refinement takes as typical; None for all.
        has_all_classes: whether its observables include classes that the input does not measure.
        coordinates: shape (qubit_count, 2): the input's `QUBIT_COORDS`, if every qubit has them.
    """

    circuit: Circuit
    period: int
    skipped_gate_count: int
    operation_indices: Array
    window: Window | None = None
    has_all_classes: bool = False
    coordinates: Array | None = None

    def compute_digest(self) -> str:
        """Return a hash of everything that a plan depends on."""
        circuit, digest = self.circuit, xxhash.xxh3_128()
        for array in (
            *(circuit.operations, circuit.qubit_labels, circuit.channels1, circuit.channels2),
            *(circuit.waits[name] for name in model.WAIT.names or ()),
            *dataclasses.astuple(circuit.detectors),
            *dataclasses.astuple(circuit.observables),
            circuit.correlated_probabilities,
            self.operation_indices,
            np.zeros(0) if self.coordinates is None else self.coordinates,
        ):
            digest.update(b"%d %b" % (array.nbytes, array.tobytes()))
        return f"{digest.hexdigest()} {self.period} {self.skipped_gate_count} {self.window}"

    def restore_order(self, assignment: Assignment) -> tuple[Circuit, Assignment]:
        """Return `circuit` and its `assignment` with the operations in the input's order."""
        operations = self.circuit.operations.take(self.operation_indices)
        unextended = dataclasses.replace(self, skipped_gate_count=0).extend_assignment(assignment)
        return dataclasses.replace(self.circuit, operations=operations), unextended

    def extend_assignment(self, assignment: Assignment) -> Assignment:
        """Return the input's assignment, which repeats the middle period of `assignment`."""
        gate_count, period = len(assignment.sites), max(self.period, 1)
        middle = gate_count // period // 2 * period
        repeated = middle + np.arange(self.skipped_gate_count) % period
        is_gate = self.circuit.operations["kind"] == model.GATE2
        gates = np.cumsum(is_gate)[self.operation_indices[is_gate[self.operation_indices]]] - 1
        gates = np.insert(gates, middle, gates[repeated])
        primary_qubits, keeps = (
            pins.reshape(-1, 2)[gates].ravel()
            for pins in (assignment.primary_qubits, assignment.keeps)
        )
        return Assignment(assignment.placement, primary_qubits, assignment.sites[gates], keeps)


def _remove_operations(circuit: Circuit, is_removed: Array) -> Circuit:
    """Also remove feedback from their records, and list the used channels in ascending order."""
    operations = circuit.operations
    lost_records = operations["argument"][is_removed & model.WRITES_MEASUREMENT[operations["kind"]]]
    is_feedback = operations["kind"] == model.FEEDBACK
    is_kept = ~is_removed
    is_kept[is_feedback] &= ~np.isin(operations["argument"][is_feedback], lost_records)
    positions = np.append(0, np.cumsum(is_kept))
    waits = circuit.waits[positions[circuit.waits["stop"]] > 0]
    waits["start"], waits["stop"] = positions[waits["start"]], positions[waits["stop"]]
    operations = operations.compress(is_kept)
    kinds, arguments = operations["kind"], operations["argument"]
    members = arguments[kinds == model.CORRELATED]
    is_member = np.isin(kinds, (model.CORRELATED, model.CORRELATED_TARGET))
    arguments[is_member] = np.searchsorted(members, arguments[is_member])
    is_channel = kinds == model.NOISE1
    has_row = model.WRITES_MEASUREMENT[kinds] & (operations["b"] >= 0)
    used_rows = np.union1d(arguments[is_channel], operations["b"][has_row])
    channels, rows = np.unique(circuit.channels1[used_rows], axis=0, return_inverse=True)
    for field, mask in ((arguments, is_channel), (operations["b"], has_row)):
        field[mask] = rows[np.searchsorted(used_rows, field[mask])]
    return dataclasses.replace(
        circuit,
        operations=operations,
        channels1=channels,
        correlated_probabilities=circuit.correlated_probabilities[members],
        waits=waits,
    )


def _create_probes(qubits: Array, first_record: int) -> Array:
    probes = np.zeros(2 * len(qubits), model.OPERATION)
    probes["kind"], probes["a"] = model.PROBE, np.repeat(qubits, 2)
    probes["code"] = np.tile([model.PAULI_X, model.PAULI_Z], len(qubits))
    probes["argument"] = first_record + np.arange(len(probes))
    return probes


def _open_data_qubits(circuit: Circuit, interactions: Interactions) -> Circuit:
    """Remove the preparation and readout of the qubits that live throughout, and probe them.

    The detectors that depend on either go too.
    """
    operations, positions = circuit.operations, np.repeat(interactions.positions, 2)
    kinds, qubits, indices = operations["kind"], operations["a"], np.arange(len(operations))
    firsts, lasts = np.zeros((2, circuit.qubit_count + 1), np.int64)
    firsts[interactions.qubits[::-1]], lasts[interactions.qubits] = positions[::-1], positions
    continues = np.append(operations["flags"] & model.CONTINUES > 0, False)
    is_outer = (indices < firsts[qubits]) | (indices >= lasts[qubits])
    is_outer &= ~continues[:-1] & ~continues[1:]
    is_data = np.arange(circuit.qubit_count + 1) < circuit.qubit_count
    is_reset = (interactions.relations == UNRELATED) & (interactions.next_pins != NO_PIN)
    is_data[interactions.qubits[is_reset]] = False
    is_data[qubits[is_outer & (kinds == model.MEASURE) & (indices < positions[-1])]] = False
    is_single = np.isin(kinds, (model.GATE1, model.MEASURE, model.RESET, model.NOISE1))
    is_removed = is_outer & is_data[qubits] & is_single | (kinds == model.PROBE)
    circuit = _remove_operations(circuit, is_removed)

    probes = _create_probes(np.flatnonzero(is_data), circuit.record_count)
    record_count = circuit.record_count + len(probes)
    circuit = dataclasses.replace(
        circuit,
        operations=np.concatenate([circuit.operations, probes]),
        record_count=record_count,
        output_record_count=record_count,
    )
    sets, input_sets, _ = propagate_to_inputs(
        dataclasses.replace(circuit, observables=create_parities([]))
    )
    detectors = SetTable(circuit.detectors.offsets.astype(np.int32), circuit.detectors.records)
    operations = circuit.operations[np.argmax(circuit.operations["kind"] == model.GATE2) :]
    written = operations["argument"][operations["kind"] == model.MEASURE]
    is_kept = detectors.count_marked(~np.isin(detectors.elements, written)) == 0
    is_kept[sets.select(input_sets).elements] = False
    offsets, records = detectors.select(np.flatnonzero(is_kept))
    return dataclasses.replace(circuit, detectors=Parities(offsets.astype(np.int64), records))


def _list_protected_flows(circuit: Circuit, flows: list[Array]) -> list[Array]:
    """Return independent sums of `flows` that no undetected fault at a two-qubit gate flips."""
    circuit = dataclasses.replace(circuit, observables=create_parities(flows))
    sensitivities, detector_count = propagate_sensitivities(circuit), len(circuit.detectors)
    pin_sets = sensitivities.operation_sets[circuit.operations["kind"] == model.GATE2]
    faults = sensitivities.sets.select(np.flatnonzero(np.bincount(pin_sets.ravel())))
    is_undetected = faults.count_marked(faults.elements < detector_count) == 0
    faults = faults.select(np.flatnonzero(is_undetected))
    is_exposed = faults.to_matrix(detector_count + len(flows)).tocsc()[:, detector_count:]
    vectors = []
    for index, rows in enumerate(np.split(is_exposed.indices, is_exposed.indptr[1:])[:-1]):
        octets = np.packbits(np.bincount(rows) > 0, bitorder="little")
        vectors.append(int.from_bytes(octets.tobytes(), "little") << len(flows) | 1 << index)
    return [
        functools.reduce(np.setxor1d, [flows[i] for i in select_records(np.arange(len(flows)), x)])
        for x in reduce_vectors(vectors, {}, len(flows))
        if x.bit_length() <= len(flows)
    ]


class _Targets(NamedTuple):
    """Detectors, and the logical flows that they protect.

    Attributes:
        narrowing_count: how often `window` was narrowed to find the stabilizers.
    """

    detectors: Parities
    observables: Parities
    window: Window
    narrowing_count: int


def _find_targets(circuit: Circuit) -> dict[str, Array]:
    """Return an opened circuit's detectors, the logical flows that they protect, and its window.

    Large undeclared checks get detectors, and narrower windows count, only if more flows are then
    protected.
    """
    encoded = encode_records(circuit)
    local, large = list_undeclared_checks(circuit, encoded)
    choices = [local, local + large] if large else [local]
    detectors, observables, window, _ = max(
        (targets for checks in choices for targets in _list_targets(circuit, encoded, checks)),
        key=lambda targets: (len(targets.observables), -targets.narrowing_count),
    )
    arrays = (detectors.offsets, detectors.records, observables.offsets, observables.records)
    return {str(index): array for index, array in enumerate(arrays)} | {"window": np.array(window)}


def _narrow_window(circuit: Circuit, window: Window) -> Iterator[Window]:
    """Yield `window`, and then windows with twice as many measurements outside as the last."""
    yield window
    measured = circuit.operations["argument"][circuit.operations["kind"] == model.MEASURE]
    count = max(int((measured <= window[0]).sum()), int((measured > window[1]).sum()), 1)
    max_count = min(_MAX_OUTER_ROUND_COUNT * count, len(measured))
    while count < max_count:
        count = min(2 * count, max_count)
        yield int(measured[count - 1]), int(measured[-count]) - 1


def _list_targets(
    circuit: Circuit, encoded: RecordVectors, checks: list[Array]
) -> Iterator[_Targets]:
    """Yield the targets with `checks` as further detectors, until every flow is protected.

    If some checks repeat before others begin, the first measurement of those lies inside the
    window, and exposes a flow. A narrower window makes it a stabilizer, as it would a logical one.

    Args:
        encoded: `encode_records` of `circuit`, which is without `checks`.
    """
    if checks:
        own = np.split(circuit.detectors.records, circuit.detectors.offsets[1:])[:-1]
        detectors = sort_detectors(create_parities(own + checks))
        circuit = dataclasses.replace(circuit, detectors=detectors)
        encoded = encode_records(circuit)
    window, stabilizer_count = find_window(circuit), -1
    own = np.split(circuit.detectors.records, circuit.detectors.offsets[1:])[:-1]
    for narrowing_count, narrowed in enumerate(_narrow_window(circuit, window)):
        finder = FlowFinder(circuit, encoded, narrowed)
        if len(stabilizers := finder.list_stabilizers()) == stabilizer_count:
            continue
        stabilizer_count, flows = len(stabilizers), list(finder.list_logical_flows())
        detectors = create_parities(own + stabilizers)
        protected = _list_protected_flows(dataclasses.replace(circuit, detectors=detectors), flows)
        yield _Targets(detectors, create_parities(protected), window, narrowing_count)
        if len(protected) == len(flows):
            return


def _is_typical(circuit: Circuit, window: Window) -> bool:
    """Return whether `window` has every gate that `circuit` repeats."""
    if window[0] >= window[1]:
        return False
    interactions = extract_interactions(circuit)
    gates = number_distinct(describe_gates(interactions))
    inner_counts = np.bincount(gates, mark_window(circuit, window)[interactions.positions])
    return bool(inner_counts[np.bincount(gates) > 1].all())


def _remove_basis(
    circuit: Circuit, cache: StageCache
) -> tuple[Circuit, Array, Window | None, bool]:
    """Return `sort_operations` of `circuit` with an observable for every class, and its window.

    Without any logical class that the detectors protect, it keeps its own observables.
    """
    opened, indices = sort_operations(_open_data_qubits(circuit, extract_interactions(circuit)))
    arrays = cache.get_arrays(("targets",), lambda: _find_targets(opened))
    window = int(arrays["window"][0]), int(arrays["window"][1])
    detectors, observables = Parities(arrays["0"], arrays["1"]), Parities(arrays["2"], arrays["3"])
    if not len(observables):
        return *sort_operations(circuit), None, False
    opened = dataclasses.replace(opened, detectors=detectors, observables=observables)
    probes = opened.operations["argument"][opened.operations["kind"] == model.PROBE]
    # If no class reaches the probes, the circuit itself measures them, which destroys the others.
    has_all_classes = bool(np.isin(observables.records, probes).any())
    has_all_classes &= len(observables) != len(circuit.observables)  # As in a repetition code.
    return opened, indices, window if _is_typical(opened, window) else None, has_all_classes


def build_planning_circuit(circuit: Circuit, objective: str, cache: StageCache) -> PlanningCircuit:
    """Return the planning circuit of `circuit`, which has a two-qubit gate."""
    interactions = extract_interactions(circuit)
    period, skipped_count = find_period(interactions), 0
    if period:
        gates = describe_gates(interactions)[np.unique(interactions.groups[:period])]
        count = max(_ROUND_COUNT * len(sort_distinct(gates)) // len(gates), _MIN_PERIOD_COUNT)
        skipped_count = max(len(interactions.positions) // period - count, 0) * period
    if skipped_count:
        start = interactions.positions[skipped_count - 1] + 1
        start += np.argmin(circuit.operations["flags"][start:] & model.CONTINUES)
        circuit = _remove_operations(circuit, np.arange(len(circuit.operations)) < start)
    if objective == "accuracy" and len(circuit.detectors):
        try:
            circuit, indices, window, has_all_classes = _remove_basis(circuit, cache)
        except RefusalError:
            pass  # Faults that flip this many detectors are all alike.
        else:
            return PlanningCircuit(circuit, period, skipped_count, indices, window, has_all_classes)
    if objective != "measured":
        nothing = create_parities([])
        circuit = dataclasses.replace(circuit, detectors=nothing, observables=nothing)
    circuit, indices = sort_operations(circuit)
    return PlanningCircuit(circuit, period, skipped_count, indices)
