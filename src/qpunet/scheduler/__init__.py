"""The scheduling policy: fair share, queues and leases."""
