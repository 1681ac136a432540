"""The control plane: the ledger, its replication, and the scheduler."""
