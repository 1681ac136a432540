"""The agent, and what starts, provisions, administers and backs up hosts."""
