"""Comparisons, tables and reports from results."""
