"""Plan files: a routing as JSON that a person or a script can write. See docs/plan-file.md."""
