"""Sweep and result models, units and sweep expansion."""
