"""The HTTP API, accounts and the dashboard."""
