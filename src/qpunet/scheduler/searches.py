"""The searches and plans that configurations share, so that a cluster computes each once."""

import cachetools

from qpunet.scheduler.machines import ActiveLease
from qpunet.scheduler.work import Family, Work
from qpunet.spec.plans import ConfigurationKey

MAX_SEARCH_RESULT_BYTES = 4 << 20
_CACHE_BYTES = 32 << 20
_PLAN_SOURCE_COUNT = 1 << 15
_HOST_PREFIX, _WORKER_PREFIX = b"host:", b"worker:"


def label_search_result(content: bytes, is_from_worker: bool) -> bytes:
    """Return `content` with the kind of its machine, as the caches and the leader hold it."""
    return (_WORKER_PREFIX if is_from_worker else _HOST_PREFIX) + content


def get_usable_search_result(labelled: bytes, is_worker: bool) -> bytes | None:
    """Invert `label_search_result`. A host gets no worker's result: no audit covers its plan."""
    if labelled.startswith(_HOST_PREFIX):
        return labelled.removeprefix(_HOST_PREFIX)
    return labelled.removeprefix(_WORKER_PREFIX) if is_worker else None


def create_search_cache() -> cachetools.LRUCache[str, bytes]:
    """Return an empty cache of search results by search key. A lost one is searched again."""
    return cachetools.LRUCache(_CACHE_BYTES, lambda content: len(content) + 256)


class SearchTable:
    """The leader's finished and running searches.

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

    def needs_result(self, key: str, labelled: bytes) -> bool:
        """Return whether `labelled` is the first result of the search `key`, or a host's first."""
        if (stored := self.results.get(key)) is None:
            return True
        return labelled.startswith(_HOST_PREFIX) and not stored.startswith(_HOST_PREFIX)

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
