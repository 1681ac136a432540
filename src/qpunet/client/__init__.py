"""The Python API: sweeps, the client of a cluster, and local clusters."""
