"""The searches and plans that configurations share, so that a cluster computes each once."""

import cachetools

from qpunet.control.scheduler.machines import ActiveLease
from qpunet.control.scheduler.work import Family, Work
from qpunet.spec.plans import ConfigurationKey

MAX_SEARCH_RESULT_BYTES = 4 << 20
_CACHE_BYTES = 32 << 20
_PLAN_SOURCE_COUNT = 1 << 15


def create_search_cache() -> cachetools.LRUCache[str, bytes]:
    """Return an empty cache of search results by search key. A lost one is searched again."""
    return cachetools.LRUCache(_CACHE_BYTES, lambda content: len(content) + 256)


class SearchTable:
    """The leader's running searches, and the confirmed results of finished ones.

    Attributes:
        plan_sources: by plan key, a configuration whose plan is committed.
    """

    def __init__(self) -> None:
        self.results = create_search_cache()
        self.plan_sources = cachetools.LRUCache[str, ConfigurationKey](_PLAN_SOURCE_COUNT)
        self._running: dict[str, tuple[ActiveLease, dict[Family, None]]] = {}

    def needs_search(self, work: Work) -> bool:
        """Return whether planning `work` would begin with a search."""
        key, plan_key = work.traits.search_key, work.traits.plan_key
        return key is not None and key not in self.results and plan_key not in self.plan_sources

    def defer_work(self, work: Work) -> bool:
        """Return whether `work` must wait for a running search, which then resumes its family."""
        entry = self._running.get(work.traits.search_key or "")
        if entry is None or not self.needs_search(work):
            return False
        entry[1][work.family] = None
        return True

    def begin_search(self, key: str, lease: ActiveLease) -> None:
        """Record that `lease` runs the search `key`."""
        self._running.setdefault(key, (lease, {}))

    def end_search(self, key: str, lease: ActiveLease | None = None) -> list[Family]:
        """End the search `key`, unless it is not that of `lease`. Return the waiting families."""
        if key not in self._running or lease not in (None, self._running[key][0]):
            return []
        return list(self._running.pop(key)[1])
