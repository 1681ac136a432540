"""Exceptions that reach users."""


class QpunetError(Exception):
    """A failure with a message that is meant for the user."""


class InvalidInputError(QpunetError, ValueError):
    """A malformed or oversized sweep, circuit, partition or option."""


class RefusalError(QpunetError):
    """A valid configuration that cannot run as specified. The message is the reason."""
