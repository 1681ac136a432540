"""Numba decorators, vectors, intrinsics and set tables."""
