"""OpenQASM text and Stim, Qiskit and Cirq objects, converted to Stim text."""
