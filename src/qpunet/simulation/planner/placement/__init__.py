"""First placements of the qubits, which refinement starts from."""
