"""The fork server and the supervisor of child processes."""
