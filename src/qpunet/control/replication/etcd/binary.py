"""Finds the etcd program, and installs it on first use."""

import asyncio
import contextlib
import json
import logging
import os
import re
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from qpunet.support.errors import InvalidInputError, QpunetError
from qpunet.support.file_locks import FileLock, FileLockError
from qpunet.support.paths import list_cache_directories
from qpunet.support.resource_limits import append_limits

_PACKAGE_SPEC = "etcd >=3.4.16,<3.5"
_MIN_VERSION = (3, 4, 16)
_UNSUPPORTED_VERSION = (3, 8)
"""It is announced to drop `--max-snapshots`. Version 3.3 lacks several of the flags in use."""
_VERSION_TIMEOUT_S = 60
_MAX_ERROR_LENGTH = 300

ETCD_VARIABLE = "QPUNET_ETCD"


ETCD_ENVIRONMENT = {"GOMAXPROCS": "2", "ETCD_UNSUPPORTED_ARCH": "arm64"}
"""The environment is not inherited: ETCD_* and proxy variables alter etcd."""

_logger = logging.getLogger(__name__)


def find_etcd_error(output: str) -> str:
    """Return the cause of a failure in etcd's `output`, without the stack traces that follow it."""
    lines = [line for line in output.splitlines() if "ETCD_UNSUPPORTED_ARCH" not in line]
    for line in lines:
        with contextlib.suppress(ValueError):
            match json.loads(line):
                case {"level": "fatal" | "panic", "msg": message, **fields}:
                    return f"{message}: {fields['error']}" if "error" in fields else str(message)
    return next((line[:_MAX_ERROR_LENGTH] for line in lines if line and line[0] != "{"), "")


def read_etcd_version(program: Path) -> tuple[int, ...]:
    """Return the version of `program`, or raise `InvalidInputError` unless it is supported."""
    try:
        output = subprocess.run(
            [program, "--version"],
            env=ETCD_ENVIRONMENT,
            timeout=_VERSION_TIMEOUT_S,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            check=True,
        ).stdout.decode(errors="replace")
    except subprocess.CalledProcessError as error:
        cause = find_etcd_error(error.output.decode(errors="replace")) or error
        raise InvalidInputError(append_limits(f"cannot run etcd at {program}: {cause}")) from error
    except (OSError, subprocess.SubprocessError) as error:
        raise InvalidInputError(f"cannot run etcd at {program}: {error}") from error
    match = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
    version = tuple(map(int, match.groups())) if match else ()
    if not _MIN_VERSION <= version < _UNSUPPORTED_VERSION:
        first_line = match[0] if match else output.partition("\n")[0]
        raise InvalidInputError(f"{program} reports {first_line!r}, expected 3.4.16 to 3.7")
    return version


def find_etcd(option: Path | None = None) -> Path:
    """Return etcd from `option`, `QPUNET_ETCD`, `PATH` or the cache, filled from conda-forge."""
    if requested := option or os.environ.get(ETCD_VARIABLE):
        found = shutil.which(requested)
        if found is None:
            raise InvalidInputError(f"etcd path {str(requested)!r} is not an executable file")
        read_etcd_version(program := Path(found).absolute())
        return program
    if found := shutil.which("etcd"):
        try:
            read_etcd_version(program := Path(found).absolute())
            return program
        except InvalidInputError as error:
            _logger.warning("Ignoring the etcd on PATH: %s", error)
    paths = [directory / "bin" / "etcd" for directory in list_cache_directories()]
    if installed := next(filter(os.path.exists, paths), None):
        return installed
    target = paths[0]
    target.parent.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as cleanup:
        with contextlib.suppress(FileLockError):  # The lock only saves a second download.
            cleanup.enter_context(FileLock(target.with_suffix(".lock"), create_mode=0o666))
        if not target.exists():
            # A thread of its own, because the caller's thread may be running an event loop.
            with ThreadPoolExecutor(1) as executor:
                executor.submit(asyncio.run, _install_etcd(target)).result()
    return target


async def _install_etcd(target: Path) -> None:
    import rattler

    from qpunet.support.durable_files import replace_durably

    _logger.warning("Installing etcd from conda-forge into %s", target)
    with tempfile.TemporaryDirectory(dir=target.parent) as directory:
        prefix, cache = Path(directory, "prefix"), Path(directory, "cache")
        try:
            records = await rattler.solve(
                ["conda-forge"],
                [_PACKAGE_SPEC],
                gateway=rattler.Gateway(cache_dir=cache),
                virtual_packages=rattler.VirtualPackage.detect(),
            )
            # The program is written in Go, and loads no library from the package's dependencies.
            records = [record for record in records if record.name.normalized == "etcd"]
            await rattler.install(records, prefix, cache_dir=cache, show_progress=False)
        except Exception as error:  # The exceptions of rattler have no common base class.
            raise QpunetError(
                f"cannot install {_PACKAGE_SPEC!r} from conda-forge: {error}. "
                "Put etcd on PATH, or set QPUNET_ETCD to its path."
            ) from error
        replace_durably(prefix / "bin" / "etcd", target)
