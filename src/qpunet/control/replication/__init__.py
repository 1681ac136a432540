"""Replication of the ledger: the protocol, its I/O driver, and etcd."""
