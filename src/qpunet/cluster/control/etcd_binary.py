"""Finds the etcd program, and installs it on first use."""

import asyncio
import fcntl
import logging
import os
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from qpunet.errors import InvalidInputError, QpunetError
from qpunet.paths import get_cache_directory

_PACKAGE_SPEC = "etcd >=3.4.16,<3.5"

_logger = logging.getLogger(__name__)


def find_etcd(option: Path | None = None) -> Path:
    """Return etcd from `option`, `QPUNET_ETCD`, `PATH` or the cache, filled from conda-forge."""
    if requested := option or os.environ.get("QPUNET_ETCD"):
        found = shutil.which(requested)
        if found is None:
            raise InvalidInputError(f"etcd path {str(requested)!r} is not an executable file")
        return Path(found).absolute()
    if found := shutil.which("etcd"):
        return Path(found).absolute()
    target = get_cache_directory() / "bin" / "etcd"
    if not target.exists():
        target.parent.mkdir(parents=True, exist_ok=True)
        with target.with_suffix(".lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not target.exists():
                # A thread of its own, because the caller's thread may be running an event loop.
                with ThreadPoolExecutor(1) as executor:
                    executor.submit(asyncio.run, _install_etcd(target)).result()
    return target


async def _install_etcd(target: Path) -> None:
    import rattler

    from qpunet.ledger.files import replace_durably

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
