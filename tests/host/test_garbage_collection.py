"""An agent's own schedule of garbage collections, in a process of its own."""

import json
import subprocess
import sys

import pytest

from qpunet.control.replication.protocol.messages import LEADER_TIMEOUT_S

SCRIPT = """
import asyncio, sys, types, weakref
from qpunet.host import garbage_collection as module

module._INTERVAL_S = 0
if sys.argv[1] == "full":  # Only the first young collection is within the budget.
    module._YOUNG_DUTY_CYCLE, module._OLD_INTERVAL_S, module._FULL_DUTY_CYCLE = 1e-12, 0.2, 1
    module._MAX_YOUNG_INTERVAL_S = 1e9
else:
    module._OLD_INTERVAL_S, module._YOUNG_DUTY_CYCLE = 1e9, 1e9

class Cycle:
    def __init__(self):
        self.reference = self

async def main():
    task = asyncio.create_task(module.collect_garbage(types.SimpleNamespace(is_leader=False)))
    for _ in range(3):
        await asyncio.sleep(0.01)
        reference = weakref.ref(Cycle())
        while reference():
            await asyncio.sleep(0.01)
    assert not task.done()

asyncio.run(main())
"""


@pytest.mark.parametrize("collection", ["young", "full"])
def test_every_unreachable_cycle_is_freed(collection):
    subprocess.run([sys.executable, "-c", SCRIPT, collection], check=True, timeout=120)


LARGE_HEAP_SCRIPT = """
import asyncio, gc, json, sys, weakref
from types import SimpleNamespace
from qpunet.host import garbage_collection as module

class Cycle:
    def __init__(self):
        self.reference = self

gc.freeze()
gc.unfreeze = lambda unfreeze=gc.unfreeze: (unfreeze(), setattr(host, "is_full", True))
host = SimpleNamespace(name="a", leader_name="a", is_leader=True, is_full=False)
tick, cpu_s, pauses, queue, connections = 0, 0.0, [], [], []
live_cycles, term_references = weakref.WeakSet(), []

def charge_collection(phase, info):
    global cpu_s
    if phase == "start":
        count = sum(len(gc.get_objects(x)) for x in range(info["generation"] + 1))
        seconds = 1e-4 * (len(queue) if host.is_full else count)
        cpu_s, host.is_full = cpu_s + seconds, False
        pauses.extend([seconds] * host.is_leader)

async def run_tick(_):
    global tick
    tick += 1
    if tick <= 300:
        queue.extend(Cycle() for _ in range(100))
    connections[:] = [*connections[-49:], Cycle()]
    live_cycles.add(connections[-1])
    if tick == 5000:
        term_references.extend(map(weakref.ref, queue))
        queue.clear()
        host.is_leader, host.leader_name = False, "b"
        print(json.dumps([max(pauses), len(live_cycles)]))
    if tick == 7000:
        print(sum(bool(reference()) for reference in term_references))
        sys.exit()

gc.callbacks.append(charge_collection)
module.get_memory_bytes = lambda: int(sys.argv[1]) << 30
module.measure_anonymous_bytes = lambda: (100 << 20) + 50_000 * min(100 * tick, 30_000)
module.release_free_memory = lambda: None
module.time = SimpleNamespace(monotonic=lambda: 0.2 * tick, thread_time=lambda: cpu_s)
module.asyncio = SimpleNamespace(sleep=run_tick)
asyncio.run(module.collect_garbage(host))
"""


@pytest.mark.parametrize(
    "machine_gib",
    [
        64,
        pytest.param(
            2,
            marks=pytest.mark.xfail(
                reason="an agent with a quarter of the memory collects fully",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_a_large_leader_frees_garbage_in_short_collections(machine_gib):
    """The clock is simulated, and counts scanned objects. All of 1.5 GiB would take 3 s.

    The leader loads a queue and closes 5,000 connections after 10 s each. Then its term ends.
    """
    command = [sys.executable, "-c", LARGE_HEAP_SCRIPT, str(machine_gib)]
    output = subprocess.run(command, check=True, capture_output=True, timeout=120).stdout
    (max_pause_s, connection_count), queue_length = map(json.loads, output.splitlines())
    assert max_pause_s < LEADER_TIMEOUT_S / 2
    assert connection_count < 1000 and queue_length == 0
