"""Writes the archive of a sweep's files to a directory."""

import contextlib
import io
import os
import shutil
import zipfile
from pathlib import Path

from qpunet.spec.sweep_export import SAFE_PATH, SWEEP_FILE_NAME
from qpunet.support.errors import InvalidInputError, QpunetError


def _check_target(directory: Path, name: str) -> None:
    if not SAFE_PATH.fullmatch(name):
        raise QpunetError(f"the host sent a file with the unsafe name {name!r:.100}")
    path = directory / name
    links = (directory / parent for parent in Path(name).parents[:-1])
    if obstacle := path if os.path.lexists(path) else next(filter(Path.is_symlink, links), None):
        raise InvalidInputError(f"{obstacle} already exists; choose another output directory")


def extract_sweep_archive(content: bytes, directory: Path) -> Path:
    """Write all files of the ZIP archive `content` or none, and return the sweep file's path.

    No existing file is replaced, and no symbolic link below `directory` is followed.
    """
    with zipfile.ZipFile(io.BytesIO(content)) as archive, contextlib.ExitStack() as rollback:
        # After a crash, a directory with the sweep file has the other files too.
        names = sorted(archive.namelist(), key=SWEEP_FILE_NAME.__eq__)
        for name in names:
            _check_target(directory, name)
        for name in names:
            (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
            with archive.open(name) as source, path.open("xb") as target:
                rollback.callback(path.unlink)
                shutil.copyfileobj(source, target)
        rollback.pop_all()
    return directory / SWEEP_FILE_NAME
