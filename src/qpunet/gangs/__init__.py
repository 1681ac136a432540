"""Runs a host's leases: programs, workers, node pools, attempts and stragglers."""
