"""The programs that an executor holds open for unfinished configurations."""

import asyncio
import time
import weakref
from collections import OrderedDict
from collections.abc import Container
from dataclasses import dataclass

import msgspec

from qpunet.compute.gangs.batch_program import BatchProgram
from qpunet.compute.worker.program_cache import ProgramDirectory, list_directory_names
from qpunet.compute.worker.subprocess_tasks import MANIFEST_FILE_NAME, Manifest
from qpunet.spec.plans import ConfigurationKey, Phase, Plan
from qpunet.support.leases.orders import Programs

MAX_PREPARED_COUNT = 128
"""Bounds an executor's descriptors and disk space, however many configurations are running."""

_RETENTION_S = 600.0
"""The longest time for which a new plan's directory stays open for its first batch or audit."""


@dataclass
class OpenPrograms:
    """The programs of `plan`, with what `phase` needs. See `Prepared` for `is_for_audit`."""

    directory: ProgramDirectory
    program: BatchProgram
    plan: Plan
    phase: Phase
    is_for_audit: bool = True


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
    """Owns the directories in `entries`, which has the least recently used first.

    Attributes:
        changed_keys: those whose entry was added or removed. The executor empties it.
    """

    def __init__(self) -> None:
        self.entries: OrderedDict[ConfigurationKey, OpenPrograms] = OrderedDict()
        self.changed_keys: set[ConfigurationKey] = set()
        self._retained: dict[ConfigurationKey, tuple[float, ProgramDirectory]] = {}
        self._locks = weakref.WeakValueDictionary[ConfigurationKey, asyncio.Lock]()

    def get_lock(self, key: ConfigurationKey) -> asyncio.Lock:
        """Return the lock under which the programs of `key` are built."""
        return self._locks.setdefault(key, asyncio.Lock())

    def get_entry(self, programs: Programs, phase: Phase) -> OpenPrograms | None:
        """Return `programs` and mark them as used, if they are open for `phase`."""
        entry = self.entries.get(programs.source.key)
        if entry is None or (entry.plan, entry.phase) != (programs.plan, phase):
            return None
        self.entries.move_to_end(programs.source.key)
        return entry

    def add_entry(
        self, programs: Programs, phase: Phase, directory: ProgramDirectory
    ) -> OpenPrograms:
        """Take over the open `directory`."""
        key, plan = programs.source.key, programs.plan
        self.retain(key, directory)
        program = load_batch_program(plan, directory, programs.decoder_shot_s)
        entry = OpenPrograms(directory, program, plan, phase)
        del self._retained[key]
        self.entries[key] = entry
        return entry

    def get_directory(self, key: ConfigurationKey) -> ProgramDirectory | None:
        """Return the open directory of `key`, if there is one."""
        if entry := self.entries.get(key):
            return entry.directory
        return self._retained[key][1] if key in self._retained else None

    def retain(self, key: ConfigurationKey, directory: ProgramDirectory) -> None:
        """Take over the open `directory`, so that it is not evicted before `key` gets an entry."""
        self.release(key)
        self._retained[key] = time.monotonic() + _RETENTION_S, directory

    def release(self, key: ConfigurationKey) -> None:
        """Close the directory of `key`, if there is one."""
        self.changed_keys.add(key)
        if entry := self.entries.pop(key, None):
            entry.directory.close()
        if key in self._retained:
            self._retained.pop(key)[1].close()

    def release_unused(self, leased_keys: Container[ConfigurationKey]) -> None:
        """Release what exceeds `MAX_PREPARED_COUNT` or the retention, except for `leased_keys`."""
        now = time.monotonic()
        expired_keys = [key for key, (deadline, _) in self._retained.items() if deadline < now]
        excess_keys = [
            x for keys in (self.entries, self._retained) for x in list(keys)[:-MAX_PREPARED_COUNT]
        ]
        for key in excess_keys + expired_keys:
            if key not in leased_keys:
                self.release(key)
