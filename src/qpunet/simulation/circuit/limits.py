"""Limits on an input circuit. All are checked before `REPEAT` blocks are expanded."""

from qpunet.support.errors import InvalidInputError

MAX_TEXT_SIZE = 256 << 20
"""Bytes of circuit text."""

MAX_LINE_COUNT = 16_000_000

MAX_LINE_LENGTH = 32 << 20

MAX_BLOCK_COUNT = 100_000
"""`REPEAT` blocks in the text."""

MAX_REPEAT_DEPTH = 32
NESTING_PROBLEM = f"REPEAT blocks nest deeper than the limit of {MAX_REPEAT_DEPTH}"

MAX_QUBIT_COUNT = 50_000
"""Distinct qubits that operations act on. Their indices may be as large as Stim allows."""

MAX_NAMED_QUBIT_COUNT = 200_000
"""Distinct qubit indices in the text, including those that only annotations name."""

MAX_OBSERVABLE_COUNT = 50_000

MAX_EXPANDED_SIZE = 32_000_000
"""Executed instructions, targets and `REPEAT` iterations in total. A noisy surface code with
2,000,000 two-qubit gates has about 13,000,000."""

MAX_IMPORTED_OPERATION_COUNT = 5_000_000
"""Operations of an OpenQASM, Qiskit or Cirq circuit, after gate definitions and loops."""

MAX_IMPORTED_BIT_COUNT = 1_000_000
"""Qubits and classical bits that an OpenQASM program declares."""


def check_limit(count: int, limit: int, unit: str) -> None:
    """Raise `InvalidInputError` if a circuit's `count` of `unit` exceeds `limit`."""
    if count > limit:
        raise InvalidInputError(f"the circuit has {count:,} {unit}; the limit is {limit:,}")
