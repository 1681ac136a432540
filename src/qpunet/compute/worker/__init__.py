"""The executor, which runs leases on hosts and workers alike, and the worker process."""
