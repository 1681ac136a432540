"""Fair share, queues and leases, and the leader's loop that runs them."""
