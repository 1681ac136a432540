"""Makes a process import optional decoders as they were when its machine started."""

import contextlib
import functools
import os
import sys
from collections.abc import Iterator, Sequence
from importlib.abc import MetaPathFinder
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path

from qpunet.spec.optional_decoders import (
    DecoderChangedError,
    OptionalDecoder,
    get_optional_decoders,
    is_optional_decoder,
    read_installed_version,
)


class _CopyFinder(MetaPathFinder):
    """Precedes the import hooks of editable installations, some of which precede `sys.path`."""

    def __init__(self, directories: tuple[str, ...]) -> None:
        self._directories = directories

    def find_spec(
        self, fullname: str, path: Sequence[str] | None = None, target: object = None
    ) -> ModuleSpec | None:
        entries = self._directories if path is None else path
        spec = PathFinder.find_spec(
            fullname, [x for x in entries if x.startswith(self._directories)]
        )
        return spec if spec and spec.origin else None


@functools.cache
def _add_import_directories(directories: tuple[str, ...]) -> None:
    """`PYTHONPATH` is for the subprocesses that a plug-in starts."""
    sys.meta_path.insert(0, _CopyFinder(directories))
    sys.path[:0] = directories
    entries = filter(None, [*directories, os.environ.get("PYTHONPATH")])
    os.environ["PYTHONPATH"] = os.pathsep.join(entries)


def _require_unchanged(name: str, decoder: OptionalDecoder) -> None:
    for directory in decoder.directories:
        if not any(Path(directory).glob("*.dist-info/METADATA")):
            raise DecoderChangedError(
                f'the copy {directory} of decoder "{name}" was deleted; restart its host or worker'
            )
    for library, expected in decoder.library_versions.items():
        if (version := read_installed_version(library)) != expected:
            raise DecoderChangedError(
                f'decoder "{name}" needs {library} {expected}, but the installed version has '
                f"changed to {version}; restart its host or worker"
            )


@contextlib.contextmanager
def use_frozen_imports(decoder_name: str) -> Iterator[None]:
    """Load the decoder `decoder_name` in this context.

    Raises:
        DecoderChangedError: a library that is not copied has another version than at the start.
    """
    decoders = get_optional_decoders() if is_optional_decoder(decoder_name) else {}
    decoder = decoders.get(decoder_name, OptionalDecoder(""))
    _require_unchanged(decoder_name, decoder)
    if decoder.directories:  # Plug-ins may import each other.
        directories = {directory for x in decoders.values() for directory in x.directories}
        _add_import_directories(tuple(sorted(directories)))
    try:
        yield
    finally:
        _require_unchanged(decoder_name, decoder)  # An installer may have run meanwhile.
