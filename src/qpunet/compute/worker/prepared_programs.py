"""The programs that an executor holds open for unfinished configurations, within its disk space.

A build that does not fit waits, and closes programs of the user who holds the most. Each program
first stays open for several times its build time, so a small disk slows work but cannot stop it.
"""

import asyncio
import contextlib
import errno
import math
import resource
import time
import weakref
from collections import Counter, OrderedDict
from collections.abc import Awaitable, Callable, Container, Hashable, Iterator, MutableMapping
from dataclasses import dataclass, field

import cachetools
import msgspec

from qpunet.compute.gangs.batch_program import BatchProgram
from qpunet.compute.worker.program_cache import ProgramCache, ProgramDirectory, list_directory_names
from qpunet.compute.worker.size_history import SizeHistory
from qpunet.compute.worker.subprocess_tasks import MANIFEST_FILE_NAME, Manifest
from qpunet.compute.worker.subprocesses import CpuAccount
from qpunet.spec.plans import ConfigurationKey, Phase, Plan
from qpunet.support.leases.orders import Programs
from qpunet.support.processes.failure_causes import LOCAL_ERRORS
from qpunet.support.resource_limits import get_limit

MAX_PREPARED_COUNT = 128
"""Bounds an executor's descriptors, however many configurations are running."""

_FILE_LIMIT_FRACTION = 1 / 8
_RETENTION_S = 600.0
"""The longest time for which a new plan's directory stays open for its first batch or audit."""

_MIN_OPEN_S, _OPEN_TIME_FACTOR = 10.0, 4
_MAX_CHARGE_FRACTION, _SMALL_FRACTION = 3 / 4, 1 / 8
"""Of the budget. No program counts for more than the former, so small ones fit beside any."""

_PENDING_FRACTION = 1 / 2
"""Bounds the space for unfinished builds, which may wait for memory."""

_LEASED_FRACTION = 3 / 4
"""The leader is offered this part of the budget. The rest is for audits and new users."""

_MAX_UNKNOWN_BYTES = 160 << 20
"""The size that is assumed for a new circuit. The reference circuit's fits it."""

_MAPPED_S = 45.0
"""For this long after their last batch, nodes may map programs, whose deletion frees no space."""

_BUILD_ATTEMPT_COUNT, _RETRY_SIZE_FACTOR = 3, 4
_POLL_INTERVAL_S = 0.2


@dataclass(eq=False)
class DiskClaim:
    """The space of one configuration's programs, from the request to build them until they close.

    Attributes:
        size_key: equal for programs of about equal size.
        is_for_audit: as in `Prepared`.
        account: has the CPU time of their build, which excludes its wait for memory.
        closable_at: from then on they may be closed for others.
        use_count: the leases that run them. Released programs close after the last one.
    """

    key: ConfigurationKey
    user: str
    size_key: Hashable
    is_for_audit: bool
    account: CpuAccount = field(default_factory=CpuAccount)
    size_bytes: int = 0
    directory: ProgramDirectory | None = None
    opened_at: float = 0.0
    closable_at: float = 0.0
    use_count: int = 0
    is_released: bool = False


@dataclass
class OpenPrograms:
    """The programs of `plan`, with what `phase` needs."""

    directory: ProgramDirectory
    program: BatchProgram
    plan: Plan
    phase: Phase
    claim: DiskClaim = field(repr=False)


def load_batch_program(
    plan: Plan, directory: ProgramDirectory, decoder_shot_s: float | None = None
) -> BatchProgram:
    """Describe the programs of `plan` in `directory` for a node pool. See also `Programs`."""
    manifest = msgspec.json.decode(
        (directory.path / MANIFEST_FILE_NAME).read_bytes(), type=Manifest
    )
    return BatchProgram(
        key=f"{list_directory_names(plan).with_decoder}-{directory.build_id}",
        directory=directory.path,
        stream_key=plan.stream_key,
        batch_size=plan.batch_size,
        timeline_digest=plan.timeline_digest or "",
        decoder_shot_s=decoder_shot_s,
        **msgspec.structs.asdict(manifest),
    )


class PreparedPrograms:
    """Owns the open directories. Those of plans that have no entry yet are *retained*.

    Attributes:
        changed_keys: those whose entry was added or removed. The executor empties it.
    """

    def __init__(self, cache: ProgramCache) -> None:
        self.entries: dict[ConfigurationKey, OpenPrograms] = {}
        self.changed_keys: set[ConfigurationKey] = set()
        self._cache = cache
        self._open_claims = OrderedDict[ConfigurationKey, DiskClaim]()
        """The least recently used first."""
        self._admitted: dict[DiskClaim, None] = {}
        """Those that are being built, are open or are about to close."""
        self._mapped_claims: MutableMapping[DiskClaim, None]
        self._mapped_claims = cachetools.TTLCache(math.inf, _MAPPED_S)
        self._waiting: list[DiskClaim] = []
        self._displaced_keys: set[ConfigurationKey] = set()
        """Those that were released for the builds that wait, and must not pass them."""
        self._sizes = SizeHistory()
        self._latest_bytes = 0
        self._locks = weakref.WeakValueDictionary[ConfigurationKey, asyncio.Lock]()
        file_count = _FILE_LIMIT_FRACTION * get_limit(resource.RLIMIT_NOFILE)
        self._max_count = int(min(2 * MAX_PREPARED_COUNT, file_count))

    def get_lock(self, key: ConfigurationKey) -> asyncio.Lock:
        """Return the lock under which the programs of `key` are built."""
        return self._locks.setdefault(key, asyncio.Lock())

    def get_entry(self, programs: Programs, phase: Phase) -> OpenPrograms | None:
        """Return `programs` and mark them as used, if they are open for `phase`."""
        entry = self.entries.get(programs.source.key)
        if entry is None or (entry.plan, entry.phase) != (programs.plan, phase):
            return None
        self._open_claims.move_to_end(programs.source.key)
        return entry

    def get_directory(self, key: ConfigurationKey) -> ProgramDirectory | None:
        """Return the open directory of `key`, if there is one."""
        return claim.directory if (claim := self._open_claims.get(key)) else None

    async def open_directory(
        self,
        claim: DiskClaim,
        build: Callable[[], Awaitable[ProgramDirectory]],
        handle_wait: Callable[[], None] = lambda: None,
        *,
        is_cached: bool = False,
    ) -> ProgramDirectory:
        """Call `build` once there is space, and retain its result instead of any earlier one.

        Args:
            handle_wait: called if there is no space at first.
            is_cached: the directory exists, as when another host of the machine has it open.
        """
        earlier, attempt_count = self._open_claims.get(claim.key), 0
        needs_space = not is_cached or claim.key in self._displaced_keys
        while claim.directory is None:
            attempt_count += 1
            claim.size_bytes = max(self._predict_size(claim), _RETRY_SIZE_FACTOR * claim.size_bytes)
            try:
                if needs_space or attempt_count > 1:
                    await self._wait_for_space(claim, handle_wait)
                claim.directory = await build()
            except LOCAL_ERRORS as error:
                is_full = getattr(error, "errno", None) in (errno.ENOSPC, errno.EDQUOT)
                if not is_full or attempt_count == _BUILD_ATTEMPT_COUNT:
                    raise
            finally:
                self._admitted.pop(claim, None)
            if claim.directory is None:
                await asyncio.to_thread(self._cache.evict, keeps_recent=False)
        self.release(claim.key)
        claim.size_bytes = self._latest_bytes = claim.directory.size_bytes
        claim.opened_at = now = time.monotonic()
        claim.closable_at = now + max(_MIN_OPEN_S, _OPEN_TIME_FACTOR * claim.account.seconds)
        claim.closable_at = max(claim.closable_at, earlier.closable_at if earlier else 0.0)
        if not self._sizes.get_size(claim.size_key, 0):
            for other in self._list_unbuilt_peers(claim):
                other.size_bytes = claim.size_bytes
        self._sizes.record_size(claim.size_key, claim.size_bytes)
        self._open_claims[claim.key], self._admitted[claim] = claim, None
        return claim.directory

    def add_entry(self, programs: Programs, phase: Phase) -> OpenPrograms:
        """Load the directory that `open_directory` has just returned for `programs`."""
        claim, plan = self._open_claims[programs.source.key], programs.plan
        assert claim.directory is not None
        program = load_batch_program(plan, claim.directory, programs.decoder_shot_s)
        entry = self.entries[claim.key] = OpenPrograms(claim.directory, program, plan, phase, claim)
        return entry

    @contextlib.contextmanager
    def use_entry(self, entry: OpenPrograms) -> Iterator[None]:
        """Keep the directory of `entry` open during the block, even if it is released."""
        entry.claim.use_count += 1
        try:
            yield
        finally:
            entry.claim.use_count -= 1
            self._mapped_claims[entry.claim] = None
            self._close_if_unused(entry.claim)

    def release(self, key: ConfigurationKey) -> None:
        """Close the directory of `key`, if there is one, once no lease uses it."""
        self.changed_keys.add(key)
        self.entries.pop(key, None)
        if claim := self._open_claims.pop(key, None):
            claim.is_released = True
            self._close_if_unused(claim)

    def release_unused(self, leased_keys: Container[ConfigurationKey]) -> None:
        """Release what exceeds a limit or the retention, except for `leased_keys`."""
        min_time, claims = time.monotonic() - _RETENTION_S, self._open_claims.values()
        entry_keys = [x.key for x in claims if x.key in self.entries]
        expired_keys = [
            x.key for x in claims if x.key not in self.entries and x.opened_at < min_time
        ]
        excess_keys = entry_keys[:-MAX_PREPARED_COUNT] + [*self._open_claims][: -self._max_count]
        for key in excess_keys + expired_keys:
            if key not in leased_keys:
                self.release(key)
        if self._open_claims:  # Something else may have taken the space.
            self._release_excess(self._compute_budget(), 0)

    def count_fitting_programs(self) -> int:
        """Return the `Availability.program_limit`, for programs like the current ones."""
        budget = self._compute_budget()
        sizes = [claim.size_bytes for claim in self._open_claims.values()] or [self._latest_bytes]
        count = _LEASED_FRACTION * budget * len(sizes) / max(sum(sizes), 1)
        return max(int(min(count, self._max_count)), 1)

    def _list_unbuilt_peers(self, claim: DiskClaim) -> list[DiskClaim]:
        claims = (*self._admitted, *self._waiting)
        return [x for x in claims if x.size_key == claim.size_key and x.directory is None]

    def _predict_size(self, claim: DiskClaim) -> int:
        """Only the first build of a new circuit counts as small, since all may be large."""
        unknown_bytes = _MAX_UNKNOWN_BYTES
        if not self._list_unbuilt_peers(claim):
            unknown_bytes = min(int(_SMALL_FRACTION * self._compute_budget()), unknown_bytes)
        return self._sizes.get_size(claim.size_key, unknown_bytes)

    def _close_if_unused(self, claim: DiskClaim) -> None:
        if claim.is_released and not claim.use_count and claim.directory:
            claim.directory.close()
            self._admitted.pop(claim, None)

    def _sum_closed_bytes(self) -> int:
        """Return the space of the closed programs that nodes may still map."""
        return sum(x.size_bytes for x in self._mapped_claims if x not in self._admitted)

    def _compute_budget(self) -> int:
        """It includes the space that nodes will free, or each release would cause another."""
        open_bytes = sum(x.size_bytes for x in self._admitted if x.directory)
        return self._cache.compute_budget(open_bytes + self._sum_closed_bytes())

    async def _wait_for_space(self, claim: DiskClaim, handle_wait: Callable[[], None]) -> None:
        self._waiting.append(claim)
        try:
            while not self._has_space(claim, self._compute_budget()):
                if claim is self._waiting[0]:
                    await asyncio.to_thread(self._cache.evict, keeps_recent=False)
                    if self._has_space(claim, budget := self._compute_budget()):
                        break
                    if self._may_build(claim, budget) and self._release_excess(
                        budget, _get_charge(claim, budget)
                    ):
                        await asyncio.to_thread(self._cache.evict, keeps_recent=False)
                        continue
                handle_wait()
                await asyncio.sleep(_POLL_INTERVAL_S)
            self._admitted[claim] = None
        finally:
            self._waiting.remove(claim)
            if not self._waiting:
                self._displaced_keys.clear()

    def _may_build(self, claim: DiskClaim, budget: int) -> bool:
        pending_bytes = sum(x.size_bytes for x in self._admitted if x.directory is None)
        is_small = claim.size_bytes <= _SMALL_FRACTION * budget
        return is_small or pending_bytes <= _PENDING_FRACTION * budget

    def _has_space(self, claim: DiskClaim, budget: int) -> bool:
        """Only a small program may take space for which an earlier one waits."""
        is_small = claim.size_bytes <= _SMALL_FRACTION * budget
        earlier = [] if is_small else self._waiting[: self._waiting.index(claim)]
        total_bytes = sum(_get_charge(x, budget) for x in (*self._admitted, *earlier, claim))
        if total_bytes > budget or not self._may_build(claim, budget):
            return False
        unbuilt_bytes = sum(x.size_bytes for x in (*self._admitted, claim) if x.directory is None)
        return not self._sum_closed_bytes() or unbuilt_bytes <= self._cache.compute_budget(0)

    def _release_excess(self, budget: int, added_bytes: int) -> bool:
        """Release one directory if `added_bytes` do not fit, and return whether that happened.

        Any user with over half of the largest sum may lose one, since the largest is often new.
        """
        claims = [claim for claim in self._admitted if not claim.is_released]
        if added_bytes + sum(_get_charge(claim, budget) for claim in claims) <= budget:
            return False
        user_bytes, now = Counter[str](), time.monotonic()
        for claim in claims:
            user_bytes[claim.user] += claim.size_bytes
        max_bytes = max(user_bytes.values(), default=0)
        candidates = [
            claim
            for claim in self._open_claims.values()
            if (claim.is_for_audit and not claim.use_count)
            or (2 * user_bytes[claim.user] > max_bytes and now >= claim.closable_at)
        ]
        candidates.sort(key=lambda x: (x.use_count, not x.is_for_audit, -user_bytes[x.user]))
        if victim := next(iter(candidates), None):
            self.release(victim.key)
            if self._waiting:
                self._displaced_keys.add(victim.key)
        return victim is not None


def _get_charge(claim: DiskClaim, budget: int) -> int:
    return min(claim.size_bytes, int(_MAX_CHARGE_FRACTION * budget))
