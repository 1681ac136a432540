"""Exact matching on each shot's own weights, which heralds and the other basis set."""
