"""Logical error rates below the reach of sampling: a prediction, and unbiased estimates."""
