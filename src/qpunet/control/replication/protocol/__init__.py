"""The replication protocol as a deterministic state machine, with no clock, socket or file.

`machine.StateMachine` is the entry point. It takes `events` and returns `instructions`.
"""
