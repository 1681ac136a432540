"""Simulated annealing of a solution on a linearisation of the objective."""
