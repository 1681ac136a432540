"""Turns the QPU of every gate into actions that respect the slot limits."""
