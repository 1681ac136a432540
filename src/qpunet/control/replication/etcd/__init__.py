"""The etcd program, its processes and its API."""
