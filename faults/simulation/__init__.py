"""Runs the real replication state machine on simulated hosts, disks, clocks, network and etcd."""
