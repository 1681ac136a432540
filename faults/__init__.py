"""Injects faults into real clusters under load, and checks what their clients saw.

See docs/fault-testing.md.
"""
