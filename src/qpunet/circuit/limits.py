"""Limits on an input circuit. All are checked before `REPEAT` blocks are expanded."""

MAX_TEXT_SIZE = 256 << 20
"""Characters of circuit text."""

MAX_LINE_COUNT = 16_000_000

MAX_REPEAT_DEPTH = 32

MAX_QUBIT_COUNT = 50_000
"""Distinct qubits that operations act on. Their indices may be as large as Stim allows."""

MAX_OBSERVABLE_COUNT = 50_000

MAX_EXPANDED_SIZE = 32_000_000
"""Executed instructions, targets and `REPEAT` iterations in total. A noisy surface code with
2,000,000 two-qubit gates has about 12,500,000."""

MAX_IMPORTED_OPERATION_COUNT = 5_000_000
"""Operations of an OpenQASM, Qiskit or Cirq circuit, after gate definitions and loops."""

MAX_IMPORTED_BIT_COUNT = 1_000_000
"""Qubits and classical bits that an OpenQASM program declares."""
