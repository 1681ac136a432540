"""Exceptions that reach users."""


class QpunetError(Exception):
    """A failure with a message that is meant for the user."""


class InvalidInputError(QpunetError, ValueError):
    """A malformed or oversized sweep, circuit, partition or option."""


class RefusalError(QpunetError):
    """A valid configuration that cannot run as specified. The message is the reason."""


class UnavailableError(QpunetError):
    """A request got no answer. A write may still have taken effect, and is safe to repeat."""


class StorageFullError(UnavailableError):
    """Too few hosts have free disk space."""


class SweepDeletedError(QpunetError):
    """The sweep has been deleted. The HTTP status is 410."""
