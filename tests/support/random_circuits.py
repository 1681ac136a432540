"""Seeded random circuits over all of Stim's instructions.

`noise` is "none", "certain" (probabilities 0 and 1 only, so errors are deterministic) or "random".
"""

import random

import stim

GATES = stim.gate_data()
UNITARY_NAMES = sorted(name for name, gate in GATES.items() if gate.is_unitary)
CHANNEL_NAMES = sorted(
    name for name, gate in GATES.items() if gate.is_noisy_gate and not gate.produces_measurements
)
HERALD_NAMES = ["HERALDED_ERASE", "HERALDED_PAULI_CHANNEL_1"]
_ALWAYS_RANDOM = {"DEPOLARIZE1", "DEPOLARIZE2", "HERALDED_ERASE"}
_RECORD_SIDES = {"CX": [0], "CY": [0], "CZ": [0, 1], "XCZ": [1], "YCZ": [1]}


class InstructionSource:
    """Draws valid instructions on sparse qubit indices, and counts their records."""

    def __init__(self, seed, qubit_count, noise, max_probability=0.2):
        self.random = random.Random(seed)
        self.qubits = sorted(self.random.sample(range(2 * qubit_count), qubit_count))
        self.noise = noise
        self.max_probability = max_probability
        self.record_count = 0

    def draw_arguments(self, name):
        argument_count = max(GATES[name].num_parens_arguments_range.start, 1)
        values = [0.0] * argument_count
        if self.noise == "random":
            values = [self.random.random() * self.max_probability / argument_count for _ in values]
        elif self.noise == "certain" and name not in _ALWAYS_RANDOM:
            values[self.random.randrange(argument_count)] = self.random.choice([0.0, 1.0, 1.0])
        return f"({','.join(map(repr, values))})"

    def draw_record(self):
        return f"rec[-{self.random.randint(1, min(self.record_count, 12))}]"

    def draw_product(self):
        """Draw a Hermitian product, which sometimes repeats a qubit."""
        while True:
            qubits = self.random.choices(self.qubits, k=self.random.randint(1, 5))
            factors = [f"{self.random.choice('XYZ')}{qubit}" for qubit in qubits]
            if stim.PauliString("*".join(factors)).sign.imag == 0:
                return "*".join(self.draw_inversion() + factor for factor in factors)

    def draw_inversion(self):
        return "!" if self.random.random() < 0.25 else ""

    def draw_target_group(self, name, has_feedback):
        gate = GATES[name]
        if name == "MPAD":
            return self.random.choice("01")
        if name in ("E", "ELSE_CORRELATED_ERROR"):
            return f"{self.random.choice('XYZ')}{self.random.choice(self.qubits)}"
        if gate.takes_pauli_targets:
            return self.draw_product()
        targets = list(map(str, self.random.sample(self.qubits, 1 + gate.is_two_qubit_gate)))
        if gate.produces_measurements and name not in HERALD_NAMES:
            targets = [self.draw_inversion() + target for target in targets]
        if has_feedback and name in _RECORD_SIDES and self.random.random() < 0.4:
            uses_record = self.record_count and self.random.random() < 0.85
            side = self.random.choice(_RECORD_SIDES[name])
            targets[side] = self.draw_record() if uses_record else "sweep[2]"
        return " ".join(targets)

    def draw_operation(self, name, has_feedback=True):
        """Draw a gate, channel, measurement or reset."""
        gate = GATES[name]
        groups = [
            self.draw_target_group(name, has_feedback) for _ in range(self.random.randint(1, 3))
        ]
        has_arguments = gate.is_noisy_gate and (
            gate.num_parens_arguments_range.start > 0 or self.random.random() < 0.5
        )
        self.record_count += len(groups) * gate.produces_measurements
        alias = self.random.choice(sorted(gate.aliases))
        return f"{alias}{self.draw_arguments(name) * has_arguments} {' '.join(groups)}"

    def draw_instruction(self, depth=0):
        name = self.random.choice([*GATES, *_RECORD_SIDES, "MPP", "M", "MR", "DETECTOR"])
        records = " ".join(self.draw_record() for _ in range(min(self.record_count, 2)))
        if name == "REPEAT":
            body = [self.draw_instruction(depth + 1) for _ in range(3 * (depth < 2))]
            return "\n".join([f"REPEAT {self.random.randint(1, 3)} {{", *body, "}"])
        annotations = {
            "DETECTOR": f"DETECTOR(1, 2) {records}",
            "OBSERVABLE_INCLUDE": f"OBSERVABLE_INCLUDE({self.random.randrange(2)}) {records}",
            "QUBIT_COORDS": f"QUBIT_COORDS(1, 2) {self.qubits[-1] + 1}",
            "SHIFT_COORDS": "SHIFT_COORDS(0, 1)",
            "TICK": "TICK",
        }
        return annotations.get(name) or self.draw_operation(name)


def generate_random_circuit(seed, qubit_count=6, instruction_count=60, noise="random"):
    """Return Stim text that uses `qubit_count` qubits and ends by measuring each of them.

    Many measurements and detectors are nondeterministic, so the circuit has no error model.
    """
    source = InstructionSource(seed, qubit_count, noise)
    lines = [source.draw_instruction() for _ in range(instruction_count)]
    lines += [f"M{source.random.choice('XYZ')} {qubit}" for qubit in source.qubits]
    return "\n".join(lines) + "\n"


def generate_mirror_circuit(
    seed, qubit_count=6, instruction_count=20, noise="random", max_probability=0.02
):
    """Return a noisy random unitary and its inverse, between resets and measurements.

    Each qubit has a deterministic detector, and the first has a deterministic observable. The
    error model needs `approximate_disjoint_errors`.
    """
    source = InstructionSource(seed, qubit_count, noise, max_probability)
    names = source.random.choices([*UNITARY_NAMES, *_RECORD_SIDES], k=instruction_count)
    gates = [source.draw_operation(name, has_feedback=False) for name in names]
    inverses = [str(stim.Circuit(gate).inverse()) for gate in reversed(gates)]
    bases = {qubit: source.random.choice("XYZ") for qubit in source.qubits}
    lines = [f"R{basis} {qubit}" for qubit, basis in bases.items()]
    for gate in gates + inverses:
        lines.append(gate)
        name = source.random.choice(CHANNEL_NAMES + HERALD_NAMES)
        if name == "ELSE_CORRELATED_ERROR":  # Stim's error analysis needs it to follow an E.
            lines.append(source.draw_operation("E"))
        lines.append(source.draw_operation(name))
    for qubit, basis in reversed(bases.items()):
        lines += [f"M{basis} {qubit}", "DETECTOR rec[-1]"]
    return "\n".join([*lines, "OBSERVABLE_INCLUDE(0) rec[-1]"]) + "\n"


def generate_reuse_circuit(seed, qubit_count=8, instruction_count=60, noise="certain"):
    """Return mostly commuting gates between resets, which plans can pack and relocate for free."""
    source = InstructionSource(seed, qubit_count, noise)
    names = ["CX", "CZ", "CZ", "CZ", "CY", "S", "H", "X", "C_XYZ", "MR", "MRX", "R", "M", "MZZ"]
    names += ["Y_ERROR", "PAULI_CHANNEL_2", "E", "HERALDED_PAULI_CHANNEL_1"]
    lines = map(source.draw_operation, source.random.choices(names, k=instruction_count))
    return "\n".join([*lines, f"M {' '.join(map(str, source.qubits))}"]) + "\n"
