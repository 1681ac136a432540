"""Says why an agent ended, from its exit code and from its host's log."""

import json
import signal

from qpunet.support.errors import QpunetError
from qpunet.support.resource_limits import append_limits

JOIN_REFUSED_EXIT_CODE = 77
"""Of an agent after `JoinRefusedError`. The watchdog then stops instead of restarting it."""

_REQUESTED_EXIT_CODES = (0, -signal.SIGTERM, -signal.SIGKILL)
_MAX_LINE_LENGTH = 300


class JoinRefusedError(QpunetError):
    """The cluster does not admit this host."""


def describe_failure(exit_code: int, log_text: str) -> str | None:
    """Return the cause of an agent's exit, or None if it was told to end.

    Args:
        log_text: what the agent and its children last wrote. Their log records are JSON, so any
            other line is from an uncaught exception or from a native library.
    """
    if exit_code in _REQUESTED_EXIT_CODES:
        return None
    ending = signal.strsignal(-exit_code) if exit_code < 0 else f"status {exit_code}"
    cause, output = f"its agent ended ({ending})", ""
    for line in log_text.splitlines():
        if line.startswith("{"):
            try:
                cause = json.loads(line).get("cause", cause)
            except ValueError:  # Two processes wrote at once.
                continue
        elif line[:1].isalpha():
            output = f": {line[:_MAX_LINE_LENGTH]}"
    return append_limits(cause + output)
