"""The engine's version, which agents read without importing Numba."""

ENGINE_VERSION = 9
"""Raised by every change that alters a batch's bits."""
