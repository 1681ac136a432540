"""Decides which QPU holds each qubit over time, and how each gate between QPUs runs."""
