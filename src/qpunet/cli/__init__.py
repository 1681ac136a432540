"""The `qpunet` command."""

from qpunet.cli.application import main

__all__ = ["main"]
