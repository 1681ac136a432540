"""Runs a host's leases: programs, subprocesses, node pools, attempts and stragglers."""
