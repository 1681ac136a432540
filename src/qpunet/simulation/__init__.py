"""Everything that turns a configuration into plans, shots and estimates, in one process."""
