"""Which workers a chain of agreements connects to a host."""

from collections.abc import Collection

import cachetools

from qpunet.control.scheduler.protocol import Capability

_MAX_ENTRY_COUNT = 1 << 16
"""Workers come and go. One that is forgotten is verified again."""


class Trust:
    """A worker is *verified* for a capability once a host or a verified worker has agreed with it.

    The order of the agreements does not matter, so workers can audit each other before any is
    verified, and one audit on a host then verifies them all.

    Attributes:
        was_withdrawn: `withdraw` has been called.
    """

    def __init__(self) -> None:
        self.was_withdrawn = False
        self._verified = cachetools.LRUCache[tuple[str, Capability], bool](_MAX_ENTRY_COUNT)
        self._peers = cachetools.LRUCache[tuple[str, Capability], set[str]](_MAX_ENTRY_COUNT)
        """Of each worker that is not verified, those that have agreed with it."""

    def is_verified(self, worker_id: str, capability: Capability) -> bool:
        """Return whether the worker is verified for `capability`."""
        return self._verified.get((worker_id, capability), False)

    def has_agreement(self, worker_id: str, capability: Capability) -> bool:
        """Return whether the worker is verified, or will be together with another one."""
        return self.is_verified(worker_id, capability) or (worker_id, capability) in self._peers

    def record_agreement(self, worker_ids: Collection[str], capability: Capability) -> None:
        """Record that workers of which none is verified have computed the same result."""
        for worker_id in worker_ids:
            self._peers.setdefault((worker_id, capability), set()).update(worker_ids)

    def verify_workers(self, worker_ids: Collection[str], capability: Capability) -> list[str]:
        """Verify them and all that have agreed with them, and return the newly verified ones."""
        verified_ids, remaining_ids = [], sorted(worker_ids)
        while remaining_ids:
            if not self.is_verified(worker_id := remaining_ids.pop(), capability):
                self._verified[worker_id, capability] = True
                verified_ids.append(worker_id)
                remaining_ids += sorted(self._peers.pop((worker_id, capability), ()))
        return verified_ids

    def withdraw(self) -> None:
        """Start every chain at a host again, because a worker was wrong."""
        self.was_withdrawn = True
        self._verified.clear()
        self._peers.clear()
