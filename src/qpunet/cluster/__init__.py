"""Agents, scheduling, supervision and the launcher."""
