"""The agent, which joins compute and control on a host, and its HTTP server."""
