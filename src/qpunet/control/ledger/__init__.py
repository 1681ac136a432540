"""The replicated ledger: entries, the state machine, the SQLite replica, blobs and the etcd log."""
