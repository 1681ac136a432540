"""Long replays of some users leave slots for other users."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from qpunet.host.server.replay_slots import ReplaySlots
from tests.support.cluster import SMALL_SIZE, RunningCluster, create_sweep, wait_until

BLOCKING_REPLAY = """
import os
import sys
import time
from pathlib import Path

if "qpunet.host.subprocess_main" in sys.orig_argv:
    from qpunet.compute.worker import subprocess_operations

    replay_batch, directory = subprocess_operations._replay_batch, Path(__file__).parent

    def replay_after_release(task):
        if task.kind == "detectors":
            (directory / f"{os.getpid()}.started").touch()
            while not (directory / "released").exists():
                time.sleep(0.05)
        return replay_batch(task)

    subprocess_operations._replay_batch = replay_after_release
"""


def test_long_replays_of_two_users_do_not_block_a_third(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(BLOCKING_REPLAY)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    size = replace(SMALL_SIZE, hosts=1)
    with RunningCluster(tmp_path / "cluster", size) as cluster, ThreadPoolExecutor(4) as pool:
        sweep_id = cluster.client.run(create_sweep(shots=1)).sweep_id
        path = f"/v1/sweeps/{sweep_id}/configurations/0/batches/0/samples"
        tokens = [cluster.add_user()[1].settings.token for _ in range(2)]
        sessions = [cluster.open_session(token=token) for token in tokens * 2]
        futures = [pool.submit(s.get, f"{path}?kind=detectors", timeout=None) for s in sessions]
        try:
            wait_until(lambda: len(list(tmp_path.glob("*.started"))) == len(futures))
            assert cluster.open_session().get(f"{path}?kind=observables").status_code == 200
        finally:
            (tmp_path / "released").touch()
        assert [future.result().status_code for future in futures] == [200] * 4


def test_replays_are_bounded_and_cancellation_releases_a_slot():
    slots, running_names = ReplaySlots(), []

    async def hold_slot(user_name):
        async with slots.hold_slot(user_name):
            running_names.append(user_name)
            try:
                await asyncio.Event().wait()
            finally:
                running_names.remove(user_name)

    async def get_running_names():
        for _ in range(10):
            await asyncio.sleep(0)
        return "".join(sorted(running_names))

    async def check_slots():
        tasks = [asyncio.create_task(hold_slot(name)) for name in "aabbccdefgh"]
        assert await get_running_names() == "aabbcdef"
        tasks[4].cancel()  # The waiting replay of c becomes its first.
        assert await get_running_names() == "aabbcdef"
        tasks[9].cancel()  # That of g has no slot to release.
        assert await get_running_names() == "aabbcdef"
        tasks[0].cancel()
        assert await get_running_names() == "abbcdefh"

    asyncio.run(check_slots())


def test_a_replay_is_charged_and_delays_only_its_users_next_one():
    async def check_slots():
        charges = asyncio.Queue()

        async def charge_replay(user_name, seconds):
            charges.put_nowait((user_name, seconds))
            return 1000.0

        async def run_replay(user_name):
            async with slots.hold_slot(user_name):
                await asyncio.sleep(0.02)

        slots = ReplaySlots(charge_replay)
        await run_replay("mallory")
        user_name, seconds = await charges.get()
        assert user_name == "mallory" and seconds > 0.01
        delayed = asyncio.create_task(run_replay("mallory"))
        await run_replay("ada")
        assert not delayed.done()

    asyncio.run(check_slots())
