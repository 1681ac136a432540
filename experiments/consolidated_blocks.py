"""Rejected: recover Clifford gates from a transpiled circuit with Qiskit's `ConsolidateBlocks`.

Prints how many random transpiled circuits the pass recovers, and how many the importer reads with
the right outcomes. See journal/importers.md. Run: python -m experiments.consolidated_blocks [COUNT]
"""

import sys
from collections import Counter

from qiskit.circuit import Gate
from qiskit.transpiler import PassManager
from qiskit.transpiler.passes import Collect1qRuns, Collect2qBlocks, ConsolidateBlocks

from qpunet.simulation.circuit.importers.matrices import convert_gate, has_rotation
from qpunet.support.errors import InvalidInputError
from tests.circuit import test_transpiled_circuits as cases
from tests.support.distributions import assert_same_support


def has_only_clifford_gates(circuit):
    gates = (item.operation for item in circuit.data if isinstance(item.operation, Gate))
    return not any(has_rotation(convert_gate(gate.to_matrix(), "little", False)) for gate in gates)


def main(circuit_count):
    passes = [Collect1qRuns(), Collect2qBlocks(), ConsolidateBlocks(force_consolidate=True)]
    counts = Counter()
    for seed in range(circuit_count):
        circuit = cases.build_dynamic_circuit(seed, qubit_count=3 + seed % 9)
        basis = cases.BASES[seed % len(cases.BASES)]
        transpiled = cases.transpile_circuit(circuit, basis, 2 + seed // 2 % 2, seed)
        counts["gate by gate"] += has_only_clifford_gates(transpiled)
        counts["ConsolidateBlocks"] += has_only_clifford_gates(PassManager(passes).run(transpiled))
        try:
            assert_same_support(*map(cases.sample_classical_bits, (transpiled, circuit)))
            counts["importer"] += 1
        except InvalidInputError as error:
            print(f"seed {seed}, {basis}: {error}")
    print(f"Of {circuit_count} circuits: {dict(counts)}")


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 1000)
