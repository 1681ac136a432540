"""The processes that run the simulation: nodes, their gangs, and workers."""
