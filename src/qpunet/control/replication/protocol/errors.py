"""The failures of instructions that the protocol distinguishes from other unavailability."""

from qpunet.support.errors import UnavailableError


class EtcdUnavailableError(UnavailableError):
    """etcd did not carry out a request, or did not confirm that it did."""


class BlobLostError(UnavailableError):
    """Every host answered, and none has the blob."""
