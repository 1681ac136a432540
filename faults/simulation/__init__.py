"""Runs the real replication state machine on simulated hosts, disks, clocks, network and etcd.

Of 20 planted bugs, the tests find 11 with random schedules, 5 with scripted ones, and 3 with direct
tests of the state machine. No test plants `snapshot-before-blobs`.
"""
