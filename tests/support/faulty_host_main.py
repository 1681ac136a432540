"""A `ledger_host_main` whose disk and RPC port a test can disturb from outside.

Beside the host's state directory `NAME`:

    NAME.sync_delay   each sync takes this many seconds, or ends once the file is deleted
    NAME.blob_delay   the same, for only the syncs of blobs
    NAME.unreachable  while it exists, the host answers no other host's call, but makes its own
    NAME.small_mtu    the same, for only the calls of over 1,400 bytes
"""

import asyncio
import os
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from qpunet.control.ledger.blobs import BLOB_DIRECTORY_NAME
from qpunet.control.ledger.database import Database
from qpunet.support.network.rpc import RpcEndpoint
from tests.support.ledger_host_main import main


def inject_faults(state_directory):
    sync_file, run_transaction = os.fsync, Database._run_transaction
    serve_call = RpcEndpoint.serve_call

    def delay_sync(suffix=".sync_delay"):
        start_time = time.monotonic()
        with suppress(FileNotFoundError, ValueError):
            path = state_directory.with_suffix(suffix)
            while time.monotonic() - start_time < float(path.read_text()):
                time.sleep(0.05)

    def sync_slowly(descriptor):
        delay_sync()
        if Path(f"/proc/self/fd/{descriptor}").resolve().parent.name == BLOB_DIRECTORY_NAME:
            delay_sync(".blob_delay")
        sync_file(descriptor)

    @contextmanager
    def run_slow_transaction(database):
        with run_transaction(database):
            yield
            delay_sync()

    async def serve_unless_unreachable(endpoint, method_name, body, *arguments):
        suffixes = [".unreachable", ".small_mtu"] if len(body) > 1400 else [".unreachable"]
        is_dropped = any(state_directory.with_suffix(suffix).exists() for suffix in suffixes)
        if is_dropped and "test." not in method_name:
            await asyncio.Event().wait()
        return await serve_call(endpoint, method_name, body, *arguments)

    os.fsync, Database._run_transaction = sync_slowly, run_slow_transaction
    RpcEndpoint.serve_call = serve_unless_unreachable


if __name__ == "__main__":
    inject_faults(Path(sys.argv[1], sys.argv[2]))
    main()
