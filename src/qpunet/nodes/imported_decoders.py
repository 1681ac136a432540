"""Tracks which installation of each optional decoder a node has imported."""

import importlib

from qpunet.spec.optional_decoders import (
    MISSING_VERSION,
    DecoderChangedError,
    Installation,
    InstallationReader,
    create_installation_readers,
)


class ImportedDecoders:
    """A process keeps the code that it has imported, whatever happens to the files."""

    def __init__(self) -> None:
        self._imports: dict[str, tuple[InstallationReader, Installation]] = {}

    def register_use(self, name: str, expected_version: str) -> bool:
        """Return whether this process can use the decoder `name`. If not, a new process can.

        Raises:
            DecoderChangedError: the disk does not have `expected_version`.
        """
        previous = self._imports.get(name)
        if previous is None:
            importlib.invalidate_caches()
        read = previous[0] if previous else create_installation_readers().get(name)
        installation = read() if read else Installation(MISSING_VERSION)
        if previous and previous[1] != installation:
            return False
        if read is None or installation.version != expected_version:
            raise DecoderChangedError(
                f'decoder "{name}" has changed: a node has version {installation.version}, '
                f"expected {expected_version}"
            )
        # A new decoder may share modules with an imported one.
        if not previous and any(reader() != state for reader, state in self._imports.values()):
            return False
        self._imports[name] = read, installation
        return True
