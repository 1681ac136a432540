"""The HTTP API, the dashboard, and the entry points of agents and their subprocesses."""
