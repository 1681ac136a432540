"""Replays the records of ledger formats 1 to 8, and converts the resulting state to format 9.

After a crash, each host's checkpoint lags its log by another number of records. All hosts reach one
state, and keep what clients have seen, only if those records have exactly their released effect.
That includes audits of committed results, and their replacement. No new record is applied here.

This package may share a step with the current transitions only while that step has its released
effect. `tests/stored_data/test_released_logs.py` compares it with release 0.4.
"""
