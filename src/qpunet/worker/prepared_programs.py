"""The programs that a host holds open for unfinished configurations."""

from collections import OrderedDict
from collections.abc import Container
from dataclasses import dataclass

import msgspec

from qpunet.gangs.batch_program import BatchProgram
from qpunet.ledger.model import ConfigurationKey, Phase, Plan
from qpunet.scheduler.reuse_keys import format_runs_key
from qpunet.worker.program_cache import ProgramDirectory, list_directory_names
from qpunet.worker.subprocess_tasks import MANIFEST_FILE_NAME, Manifest

MAX_PREPARED_COUNT = 128
"""Bounds a host's descriptors, disk space and reports, however many configurations are running."""


@dataclass(frozen=True)
class Prepared:
    """The programs of a plan, with what `phase` needs."""

    directory: ProgramDirectory
    program: BatchProgram
    program_digest: str
    runs_key: str
    phase: Phase


class PreparedPrograms:
    """Owns the directories in `entries`, which has the least recently used first."""

    def __init__(self) -> None:
        self.entries: OrderedDict[ConfigurationKey, Prepared] = OrderedDict()

    def get(self, key: ConfigurationKey) -> Prepared | None:
        """Return the programs of `key` and mark them as used, or return None."""
        if key in self.entries:
            self.entries.move_to_end(key)
        return self.entries.get(key)

    def add(
        self, key: ConfigurationKey, plan: Plan, phase: Phase, directory: ProgramDirectory
    ) -> Prepared:
        """Take over the open `directory`."""
        manifest_path = directory.path / MANIFEST_FILE_NAME
        manifest = msgspec.json.decode(manifest_path.read_bytes(), type=Manifest)
        program = BatchProgram(
            key=list_directory_names(plan).with_decoder,
            directory=directory.path,
            stream_key=plan.stream_key,
            batch_size=plan.batch_size,
            **msgspec.structs.asdict(manifest),
        )
        self.release(key)
        self.entries[key] = Prepared(
            directory, program, plan.program_digest, format_runs_key(key, plan), phase
        )
        return self.entries[key]

    def release(self, key: ConfigurationKey) -> None:
        """Close the directory of `key`, if there is one."""
        if prepared := self.entries.pop(key, None):
            prepared.directory.close()

    def release_oldest(self, leased_keys: Container[ConfigurationKey]) -> None:
        """Release the entries beyond `MAX_PREPARED_COUNT`, except for `leased_keys`."""
        for key in list(self.entries)[:-MAX_PREPARED_COUNT]:
            if key not in leased_keys:
                self.release(key)
