"""The noise model of Stim's generated circuits, applied to any noiseless circuit."""

import re
from collections.abc import Iterator
from typing import Any

import stim

from qpunet.circuit.gates import GATE_DATA
from qpunet.circuit.parser import validate_circuit_text
from qpunet.circuit.scanner import GATE_NAMES, ScannedText, iterate_lines, scan_text
from qpunet.circuit.waits import parse_wait_tag
from qpunet.errors import InvalidInputError

_COMBINER = re.compile(r"\s*\*\s*")
_QUBIT = re.compile(r"[0-9]+")


def _check_noiseless(scanned: ScannedText) -> None:
    for index, (gate, arguments, _) in enumerate(scanned.instructions.tolist()):
        data = GATE_DATA[GATE_NAMES[gate]]
        if (data.is_noisy_gate or data.produces_measurements) and any(scanned.arguments[arguments]):
            raise scanned.build_error(index, "circuit.noise is set, but the circuit has noise")


def _split_layers(gate: Any, targets: str) -> Iterator[tuple[list[str], list[int]]]:
    """Yield runs of gate applications in which no qubit repeats, each with its noisy qubits."""
    groups = _COMBINER.sub("*", targets).split()
    if gate.is_two_qubit_gate:
        groups = list(map(" ".join, zip(groups[::2], groups[1::2], strict=True)))
    layer: list[str] = []
    layer_qubits: dict[int, None] = {}
    for group in groups:
        is_feedback = "[" in group
        qubits = dict.fromkeys([] if is_feedback else map(int, _QUBIT.findall(group)))
        if is_feedback or not layer_qubits.keys().isdisjoint(qubits):
            yield layer, list(layer_qubits)
            layer, layer_qubits = [], {}
        layer.append(group)
        layer_qubits |= qubits
    yield layer, list(layer_qubits)


def _add_instruction_noise(gate: Any, tag: str, targets: str, probability: float) -> Iterator[str]:
    """Yield the lines of a gate, measurement or reset with its noise."""
    if gate.produces_measurements and not gate.is_single_qubit_gate:
        yield f"{gate.name}{tag}({probability!r}){targets}"
        return
    if gate.is_unitary:
        channel = "DEPOLARIZE2" if gate.is_two_qubit_gate else "DEPOLARIZE1"
    else:
        channel = "Z_ERROR" if gate.name.endswith("X") else "X_ERROR"
    for layer, qubits in _split_layers(gate, targets):
        noise = f"{channel}({probability!r}) {' '.join(map(str, qubits))}"
        if qubits and gate.produces_measurements:
            yield noise
        if layer:
            yield f"{gate.name}{tag} {' '.join(layer)}"
        if qubits and (gate.is_unitary or gate.is_reset):
            yield noise


def add_standard_noise(text: str | bytes, probability: float) -> str:
    """Return noiseless Stim `text` with noise of strength `probability`. Blocks stay folded.

    Each unitary gate is followed by depolarization, each single-qubit measurement is preceded by a
    flip, and each reset is followed by one. The result of a product measurement is flipped.
    Delays and barriers are not gates, and get no noise.

    Raises:
        InvalidInputError: `text` is malformed or has noise, or `probability` is not from 0 to 1.
    """
    if not 0 <= probability <= 1:
        raise InvalidInputError(f"circuit.noise = {probability!r}: expected a value from 0 to 1")
    validate_circuit_text(text)  # Errors must quote the lines of `text`, not of the result.
    scanned = scan_text(text)
    _check_noiseless(scanned)
    lines = []
    for delimiters, name, tag, arguments, targets in iterate_lines(scanned.text):
        if delimiters:
            lines.append(delimiters)
        if not name:
            continue
        gate = stim.gate_data(name)
        is_measurement = gate.produces_measurements and not gate.name.startswith(("MPAD", "HERALD"))
        is_wait = gate.name == "I" and parse_wait_tag(tag)
        if (gate.is_unitary and not is_wait) or gate.is_reset or is_measurement:
            lines += _add_instruction_noise(gate, tag, targets.lower(), float(probability))
        else:
            lines.append(gate.name + tag + (arguments + targets).lower())
    return "\n".join(lines) + "\n"
