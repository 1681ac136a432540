"""Replication of the ledger between hosts: identity, RPC, elections, membership and etcd."""
