"""Runs batches on nodes: node pools, attempts and stragglers."""
