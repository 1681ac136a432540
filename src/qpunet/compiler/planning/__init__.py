"""Chooses the QPU of each qubit and the remote operation of each gate."""
