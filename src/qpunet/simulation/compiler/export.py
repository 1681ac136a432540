"""The array form as Stim text.

The text is assembled from indices into a table of distinct tokens, so no Python runs per operation.
"""

import dataclasses
import re
from collections.abc import Callable, Iterable

import numpy as np

from qpunet.simulation.circuit import channels, model
from qpunet.simulation.circuit.annotations import Annotations
from qpunet.simulation.circuit.gates import CONTROLLED_PAULI_NAMES, SINGLE_QUBIT_NAMES
from qpunet.simulation.circuit.model import PAULI_NAMES, PAULI_X, Circuit, Parities
from qpunet.simulation.circuit.products import enumerate_members
from qpunet.simulation.compiler.waiting_sites import NoisyCircuit
from qpunet.simulation.error_model.detector_model import build_error_model
from qpunet.simulation.error_model.parallel_edges import find_likeliest_parallel_edges
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

_ROW = np.dtype([("position", "i8"), ("header", "i4"), ("first", "i4"), ("second", "i4")])
"""An instruction header and up to two targets, as token indices; token 0 is empty. Rows are written
in order of `position`, then of creation. Operation i has position 2i + 1, and what is inserted
before it has position 2i."""

_BASIS_SUFFIXES = ("", "X", "", "Y")
_NAME = re.compile(r"^\n\w+")
_UNTAGGED_KINDS = (model.FEEDBACK, model.CORRELATED_TARGET, model.NOISE_COPY, model.PROBE)
"""Protocols repeat the first three on cat copies, and a probe has its observable's tag."""

_HERALD_SUFFIX = "[herald](0, 0, 0, -1)"
"""The fourth coordinate makes Chromobius ignore a detector."""

_NO_FAULTS = SetTable.from_sizes(np.zeros(0, np.int64), np.zeros(0, np.int32))
_LEADING_FAULT_PROBABILITY = 1e-14
"""Stim splits the channel into 15 faults, and `1 - p` must be below 1 for each in float64."""
_MIN_LEADING_EDGE_PROBABILITY = 100 * _LEADING_FAULT_PROBABILITY
"""A leading fault adds at most 0.6% to the probability of the edge that it repeats."""


def get_export_record_indices(circuit: Circuit) -> Array:
    """Return each record's index among the exported text's measurements, or -1 for a probe."""
    operations = circuit.operations
    records = operations["argument"][model.WRITES_MEASUREMENT[operations["kind"]]]
    indices = np.full(circuit.record_count, -1, np.int64)
    indices[records] = np.arange(len(records))
    return indices


class _StimWriter:
    """Collects the rows of one circuit. An `add_*` method handles one kind of operation."""

    def __init__(
        self, circuit: Circuit, annotations: Annotations, leading_faults: SetTable
    ) -> None:
        self.circuit = circuit
        self.leading_faults = leading_faults
        self.annotations = annotations
        self.kinds = np.ascontiguousarray(circuit.operations["kind"])
        self.token_indices = {"": 0}
        self.rows: list[Array] = []
        self.qubits = self._intern_tokens(f" {label}" for label in circuit.qubit_labels.tolist())
        self.record_indices = get_export_record_indices(circuit)
        self.record_positions = 2 * np.flatnonzero(model.WRITES_MEASUREMENT[self.kinds]) + 1

    def _intern_tokens(self, tokens: Iterable[str]) -> Array:
        indices = self.token_indices
        return np.array([indices.setdefault(token, len(indices)) for token in tokens], np.int32)

    def _format_each(self, format_token: Callable[..., str], *columns: Array) -> Array:
        """Return a token for each row of `columns`, formatting each distinct row once."""
        keys = np.zeros(len(columns[0]), np.int64)
        for column in columns:
            keys = keys << 32 | column.astype(np.uint32)
        _, rows, inverse = np.unique(keys, return_index=True, return_inverse=True)
        return self._intern_tokens(map(format_token, *(c[rows].tolist() for c in columns)))[inverse]

    def _select_operations(self, kind: int) -> tuple[Array, Array]:
        """Return the positions and the operations of `kind`."""
        indices = np.flatnonzero(self.kinds == kind)
        return 2 * indices + 1, self.circuit.operations.take(indices)

    def _add_rows(
        self, positions: Array, header: Array | int, first: Array | int, second: Array | int = 0
    ) -> None:
        rows = np.empty(len(positions), _ROW)
        rows["position"], rows["header"] = positions, header
        rows["first"], rows["second"] = first, second
        self.rows.append(rows)

    def _format_lookbacks(self, positions: Array, records: Array) -> Array:
        lookbacks = np.searchsorted(self.record_positions, positions) - self.record_indices[records]
        return self._format_each(" rec[-{}]".format, lookbacks)

    def _format_paulis(self, operations: Array) -> Array:
        labels = self.circuit.qubit_labels[operations["a"]]
        return self._format_each(
            lambda code, label: f" {PAULI_NAMES[code]}{label}", operations["code"], labels
        )

    def _format_channels(self, names: Iterable[str], table: Array, rows: Array) -> Array:
        used_rows, inverse = np.unique(rows, return_inverse=True)
        return self._intern_tokens("\n" + channels.format_channels(names, table[used_rows]))[
            inverse
        ]

    def _format_flip(self, row: int) -> str:
        return f"({float(self.circuit.channels1[row, PAULI_X])!r})" if row >= 0 else ""

    def _format_observable(self, index: int) -> str:
        return f"\nOBSERVABLE_INCLUDE{self.annotations.observable_tags.get(index, '')}({index})"

    def _format_controlled_paulis(self, codes: Array, tag: str = "") -> Array:
        names = (CONTROLLED_PAULI_NAMES.get(code) for code in range(16))
        return self._intern_tokens(f"\n{name}{tag}" if name else "" for name in names)[codes]

    def add_gates(self) -> None:
        positions, gates = self._select_operations(model.GATE1)
        headers = self._intern_tokens(f"\n{name}" for name in SINGLE_QUBIT_NAMES)[gates["code"]]
        self._add_rows(positions, headers, self.qubits[gates["a"]])
        positions, gates = self._select_operations(model.GATE2)
        headers = self._format_controlled_paulis(gates["code"])
        self._add_rows(positions, headers, self.qubits[gates["a"]], self.qubits[gates["b"]])

    def add_measurements(self) -> None:
        positions, operations = self._select_operations(model.MEASURE)
        headers = self._format_each(
            lambda code, row: f"\nM{_BASIS_SUFFIXES[code]}{self._format_flip(row)}",
            operations["code"],
            operations["b"],
        )
        targets = self._format_each(
            lambda is_inverted, label: f" {'!' * is_inverted}{label}",
            operations["flags"] & model.INVERTED != 0,
            self.circuit.qubit_labels[operations["a"]],
        )
        self._add_rows(positions, headers, targets)
        positions, pads = self._select_operations(model.PAD)
        headers = self._format_each(lambda row: f"\nMPAD{self._format_flip(row)}", pads["b"])
        self._add_rows(positions, headers, self._intern_tokens([" 0", " 1"])[pads["code"]])

    def add_resets(self) -> None:
        positions, resets = self._select_operations(model.RESET)
        headers = self._intern_tokens(f"\nR{suffix}" for suffix in _BASIS_SUFFIXES)[resets["code"]]
        self._add_rows(positions, headers, self.qubits[resets["a"]])

    def add_feedback(self) -> None:
        positions, operations = self._select_operations(model.FEEDBACK)
        headers = self._format_controlled_paulis(model.PAULI_Z | operations["code"] << 2)
        lookbacks = self._format_lookbacks(positions, operations["argument"])
        self._add_rows(positions, headers, lookbacks, self.qubits[operations["a"]])

    def add_channels(self) -> None:
        circuit = self.circuit
        for kind, names, table, row_field in (
            (model.NOISE1, channels.ONE_QUBIT_CHANNELS, circuit.channels1, "argument"),
            (model.NOISE2, channels.TWO_QUBIT_CHANNELS, circuit.channels2, "argument"),
            (model.HERALD, channels.HERALDED_CHANNELS, circuit.channels1, "b"),
        ):
            positions, operations = self._select_operations(kind)
            headers = self._format_channels(names, table, operations[row_field])
            second = self.qubits[operations["b"]] if kind == model.NOISE2 else 0
            self._add_rows(positions, headers, self.qubits[operations["a"]], second)

    def add_correlated_errors(self) -> None:
        """The instruction is written as a target, so that it merges with no neighbour."""
        positions, members = self._select_operations(model.CORRELATED)
        probabilities = self.circuit.correlated_probabilities[members["argument"]]
        instructions = self._intern_tokens(
            f"\n{'ELSE_CORRELATED_ERROR' if code else 'E'}({probability!r})"
            for code, probability in zip(members["code"], probabilities.tolist(), strict=True)
        )
        self._add_rows(positions, 0, instructions)
        positions, targets = self._select_operations(model.CORRELATED_TARGET)
        self._add_rows(positions, 0, self._format_paulis(targets))

    def add_probes(self) -> None:
        positions, probes = self._select_operations(model.PROBE)
        headers = self._format_each(self._format_observable, probes["b"])
        self._add_rows(positions, headers, self._format_paulis(probes))

    def add_pairs_and_transfers(self) -> None:
        reset_x, reset_z, entangle, swap = self._intern_tokens(
            ["\nRX[pair]", "\nR[pair]", "\nCX[pair]", "\nSWAP[transfer]"]
        )
        positions, pairs = self._select_operations(model.PAIR)
        first, second = self.qubits[pairs["a"]], self.qubits[pairs["b"]]
        self._add_rows(positions, reset_x, first)
        self._add_rows(positions, reset_z, second)
        self._add_rows(positions, entangle, first, second)
        positions, transfers = self._select_operations(model.TRANSFER)
        self._add_rows(positions, swap, self.qubits[transfers["a"]], self.qubits[transfers["b"]])

    def add_noise_copies(self) -> None:
        """Conjugate the channel by a gate that spreads the primary qubit's error to the cat
        copy."""
        positions, copies = self._select_operations(model.NOISE_COPY)
        other_positions = 2 * np.flatnonzero(self.kinds != model.NOISE_COPY) + 1
        channel_positions = other_positions[np.searchsorted(other_positions, positions) - 1]
        headers = self._format_controlled_paulis(copies["code"] | PAULI_X << 2, "[copy_noise]")
        primary_qubits, targets = self.qubits[copies["b"]], self.qubits[copies["a"]]
        self._add_rows(
            channel_positions[::-1] - 1, headers[::-1], primary_qubits[::-1], targets[::-1]
        )
        self._add_rows(positions, headers, primary_qubits, targets)

    def _locate_terms(self, parities: Parities) -> tuple[Array, Array, Array]:
        """Return the set, the record and the earliest position of each term that is no probe.

        That position follows a whole run of measurements, which so stays one instruction.
        """
        sets, _ = enumerate_members(np.diff(parities.offsets))
        is_measured = self.record_indices[parities.records] >= 0
        sets, records = sets[is_measured], parities.records[is_measured]
        run_ends = np.flatnonzero(np.diff(self.record_positions, append=-1) != 2)
        runs = np.searchsorted(run_ends, self.record_indices[records])
        return sets, records, self.record_positions[run_ends[runs]] + 1

    def add_leading_faults(self) -> None:
        """Write each as a channel on two qubits that are then measured and reset.

        The first result enters the new detectors 0 and 1, and the second the fault's targets. Stim
        sorts a model's faults by their targets, so the decomposed `D0 D1 ^ TARGETS` is first.
        The loop also orders an undecomposed model: Stim never sorts across a loop that it folds.
        """
        faults, detector_count = self.leading_faults, len(self.circuit.detectors)
        if not (count := faults.set_count):
            return
        text = (
            "\n# [fault_order] puts the likeliest of parallel edges first in Stim's error model."
            "\n# It adds detectors 0 and 1, so detector i of the input is detector i + 2 here."
        )
        channel = f"\nDEPOLARIZE2[fault_order]({_LEADING_FAULT_PROBABILITY}) 0 1"
        text += f"{channel}\nMR[fault_order] 0 1" * count
        lookbacks = "".join(f" rec[-{2 * index + 2}]" for index in range(count))
        # The fourth coordinate makes Chromobius ignore a detector.
        text += f"\nDETECTOR[fault_order](0, 0, 0, -1){lookbacks}" * 2
        for index, target in zip(
            faults.list_rows().tolist(), faults.elements.tolist(), strict=True
        ):
            if target >= detector_count:
                header = self._format_observable(target - detector_count)
                text += f"{header} rec[{2 * (index - count) + 1}]"
        text += "\nREPEAT[fault_order] 10 {\n    SHIFT_COORDS\n}"
        self._add_rows(np.zeros(1, np.int64), 0, self._intern_tokens([text]))

    def add_detectors(self) -> None:
        detector_count = len(self.circuit.detectors)
        detectors, records, term_positions = self._locate_terms(self.circuit.detectors)
        positions = np.zeros(detector_count, np.int64)
        np.maximum.at(positions, detectors, term_positions)
        positions = np.maximum.accumulate(positions)  # A detector's index is its rank in the text.
        suffixes = self.annotations.detector_suffixes or [""] * detector_count
        faults = self.leading_faults.keep_elements(self.leading_faults.elements < detector_count)
        lookbacks = np.searchsorted(self.record_positions, positions[faults.elements])
        lookbacks += 2 * (faults.set_count - faults.list_rows()) - 1
        tokens = np.concatenate(
            [
                self._intern_tokens(f"\nDETECTOR{suffix}" for suffix in suffixes),
                self._format_lookbacks(positions[detectors], records),
                self._format_each(" rec[-{}]".format, lookbacks),
            ]
        )
        owners = np.concatenate([np.arange(detector_count), detectors, faults.elements])
        order = np.argsort(owners, kind="stable")
        self._add_rows(positions[owners[order]], 0, tokens[order])

    def add_observables(self) -> None:
        indices = range(len(self.circuit.observables))
        headers = self._intern_tokens(map(self._format_observable, indices))
        observables, records, positions = self._locate_terms(self.circuit.observables)
        self._add_rows(positions, headers[observables], self._format_lookbacks(positions, records))
        without_records = np.setdiff1d(indices, observables).astype(np.intp)
        positions = np.full(len(without_records), 2 * len(self.kinds))
        self._add_rows(positions, headers[without_records], 0)

    def _add_tags(self, rows: Array) -> Array:
        """Insert each operation's tag after its name, which is in one of two columns.

        Returns the indices of the rows that must start a line.
        """
        operation_tags, tokens = self.annotations.operation_tags, list(self.token_indices)
        indices = np.flatnonzero(rows["position"] % 2)
        row_tags = operation_tags[rows["position"][indices] // 2]
        indices, row_tags = indices[row_tags != 0], row_tags[row_tags != 0]

        def insert_tag(token: int, tag: int) -> str:
            return _NAME.sub(lambda name: name[0] + self.annotations.tags[tag], tokens[token])

        for column in ("header", "first"):
            rows[column][indices] = self._format_each(
                insert_tag, rows[column][indices], abs(row_tags)
            )
        return np.asarray(indices[row_tags < 0])

    def build_text(self) -> str:
        """Join the rows. A header that equals its predecessor is omitted, which merges lines."""
        rows = np.concatenate(self.rows)
        rows = rows.take(np.argsort(rows["position"], kind="stable"))
        line_starts = self._add_tags(rows) if len(self.annotations.operation_tags) else slice(0)
        headers = np.where(np.diff(rows["header"], prepend=0) == 0, 0, rows["header"])
        headers[line_starts] = rows["header"][line_starts]
        indices = np.column_stack([headers, rows["first"], rows["second"]]).ravel()
        tokens = np.array(list(self.token_indices), object)
        return "".join(tokens[indices[indices != 0]].tolist()).lstrip() + "\n"


def format_circuit(
    circuit: Circuit,
    annotations: Annotations | None = None,
    *,
    keeps_labels: bool = False,
    leading_faults: SetTable = _NO_FAULTS,
) -> str:
    """Return Stim text that is equivalent to `circuit`, with probabilities in full precision.

    Detectors and observables keep their indices. `get_export_record_indices` maps the records.

    Args:
        annotations: the tags and detector coordinates of `circuit`.
        keeps_labels: whether qubits keep their `qubit_labels`. Otherwise they are numbered without
            gaps, because Stim's tableau simulator needs memory quadratic in the largest index.
        leading_faults: the targets of negligible faults that Stim's error model lists first. Each
            adds two measurements before those of `get_export_record_indices`. If there are any,
            two more detectors precede those of `circuit`.
    """
    if not keeps_labels:
        circuit = dataclasses.replace(circuit, qubit_labels=np.arange(circuit.qubit_count))
    writer = _StimWriter(circuit, annotations or Annotations(), leading_faults)
    writer.add_leading_faults()
    # Annotations come first, because they share positions with the gates of `add_noise_copies`.
    writer.add_detectors()
    writer.add_observables()
    writer.add_gates()
    writer.add_measurements()
    writer.add_resets()
    writer.add_feedback()
    writer.add_channels()
    writer.add_correlated_errors()
    writer.add_probes()
    writer.add_pairs_and_transfers()
    writer.add_noise_copies()
    return writer.build_text()


def _distribute_tags(noisy: NoisyCircuit, source: Circuit, source_tags: Array) -> Array:
    """Return the tag of each distributed operation. Those of `source` keep their order."""
    operations = noisy.distributed.circuit.operations
    is_input = (operations["flags"] & model.PROTOCOL == 0) & ~np.isin(
        operations["kind"], _UNTAGGED_KINDS
    )
    is_input[noisy.site_positions] = is_input[noisy.pair_positions] = False
    tags = np.zeros(len(operations), np.int32)
    tags[is_input] = source_tags[~np.isin(source.operations["kind"], _UNTAGGED_KINDS)]
    # The gate no longer acts on fresh qubits, so its tag would make the export invalid input.
    tags[operations["flags"] & model.BELL_PAIR > 0] = 0
    return tags


def _find_leading_faults(circuit: Circuit) -> SetTable:
    """Return the edges to list first: PyMatching keeps the first parallel edge's observables."""
    try:
        edges = find_likeliest_parallel_edges(build_error_model(circuit, should_decompose=True))
    except RefusalError:  # A circuit without an error model can still be exported.
        return _NO_FAULTS
    return edges.faults.select(np.flatnonzero(edges.probabilities >= _MIN_LEADING_EDGE_PROBABILITY))


def export_circuit(
    noisy: NoisyCircuit, source: Circuit, annotations: Annotations, *, should_order_faults: bool
) -> str:
    """Return the cut of `source` as Stim text, after a comment that lists qubits by QPU.

    Physical qubit i is the first slot of qubit i of `source`, and gets its coordinates.

    Args:
        should_order_faults: whether Stim's error model of the text lists the likeliest of parallel
            edges first, where their observables differ.
    """
    distributed = noisy.distributed
    if len(annotations.operation_tags):
        source_tags = annotations.operation_tags.copy()
        source_tags[source.waits["start"][source.waits["kind"] != model.TICK]] *= -1
        tags = _distribute_tags(noisy, source, source_tags)
        annotations = dataclasses.replace(annotations, operation_tags=tags)
    herald_count = len(distributed.circuit.detectors) - len(source.detectors)
    suffixes = [*annotations.detector_suffixes, *[_HERALD_SUFFIX] * herald_count]
    annotations = dataclasses.replace(annotations, detector_suffixes=suffixes)
    lines = [
        "# A circuit distributed over QPUs. Waiting noise is at its mean probability.",
        "# [pair] prepares a Bell pair that a link delivers. [transfer] moves a state to another",
        "# slot of its QPU. [copy_noise] is no physical gate: it spreads noise to a cat copy.",
    ]
    if herald_count:
        lines += [
            "# [herald] detectors follow the input's, and announce erased pairs and failed qubits.",
        ]
    for qpu in np.unique(distributed.qubit_qpus).tolist():
        labels = distributed.circuit.qubit_labels[distributed.qubit_qpus == qpu]
        lines.append(f"# QPU {qpu}: qubits {' '.join(map(str, labels.tolist()))}")
    lines += (
        f"QUBIT_COORDS{suffix} {qubit}" for qubit, suffix in annotations.qubit_suffixes.items()
    )
    faults = _find_leading_faults(distributed.circuit) if should_order_faults else _NO_FAULTS
    text = format_circuit(
        distributed.circuit, annotations, keeps_labels=True, leading_faults=faults
    )
    return "\n".join([*lines, text])
