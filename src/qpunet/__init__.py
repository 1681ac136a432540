"""Simulation of Clifford circuits cut across a network of QPUs."""
