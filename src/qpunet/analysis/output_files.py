"""Output files that are either complete or unchanged."""

import contextlib
import os
import re
import secrets
import shutil
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import BinaryIO

from qpunet.support.durable_files import write_durably
from qpunet.support.errors import convert_file_errors

_DESCRIPTOR_PATH = re.compile(r"/proc/(\d+)(?:/task/\d+)?/fd/(\d+)")


def _open_stream(path: Path) -> BinaryIO | None:
    """Open `path` if it is a device, or a descriptor such as a redirected `/dev/stdout`."""
    try:
        path.stat()  # Unlike `exists`, it raises OSError for a symbolic link loop.
    except FileNotFoundError:
        return None
    link = path
    while link.is_symlink():
        link = link.parent.resolve() / link.name
        if match := _DESCRIPTOR_PATH.fullmatch(str(link)):
            is_own = match[1] == os.readlink("/proc/self")
            # A duplicate shares its offset with the descriptor's other writers.
            return open(os.dup(int(match[2])), "wb") if is_own else path.open("ab")
        link = link.parent / link.readlink()
    return None if path.is_file() else path.open("wb")


def _sync_file(file: BinaryIO) -> None:
    file.flush()
    if os.path.isfile(file.fileno()):
        os.fsync(file.fileno())


@contextlib.contextmanager
def open_output_file(path: str | os.PathLike[str]) -> Iterator[BinaryIO]:
    """Yield a file that replaces `path` if the block succeeds. A stream is written as is."""
    if stream := _open_stream(Path(path)):
        with stream:
            yield stream
        return
    target = Path(path).resolve()
    target.parent.mkdir(parents=True, exist_ok=True)
    partial_path = target.with_name(f".qpunet-{secrets.token_hex(8)}.partial")
    try:
        with partial_path.open("xb") as file:
            with contextlib.suppress(OSError):  # A new file, or a file system without modes.
                shutil.copymode(target, partial_path)
            yield file
            _sync_file(file)
        partial_path.replace(target)
    except OSError as error:
        if error.filename in (None, str(partial_path)):
            error.filename = os.fspath(path)
        raise
    finally:
        partial_path.unlink(missing_ok=True)


def write_output_file(path: str | os.PathLike[str], text: str) -> None:
    """Replace `path` with `text` in UTF-8."""
    with open_output_file(path) as file:
        file.write(text.encode())


def write_secret_file(path: Path, text: str) -> None:
    """Replace `path` durably with `text`, with mode 0600. A stream is written as is."""
    if stream := _open_stream(path):
        with stream:
            stream.write(text.encode())
    else:
        write_durably(path, text.encode())


@convert_file_errors()
def write_output_files(directory: str | os.PathLike[str], texts: Mapping[str, str]) -> None:
    """Write `texts` by file name. No file is replaced until all of them are on the disk."""
    with contextlib.ExitStack() as files:
        for name, text in texts.items():
            file = files.enter_context(open_output_file(Path(directory, name)))
            file.write(text.encode())
            _sync_file(file)
