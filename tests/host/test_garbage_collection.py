"""An agent's own schedule of garbage collections, in a process of its own."""

import subprocess
import sys

import pytest

SCRIPT = """
import asyncio, sys, weakref
from qpunet.host import garbage_collection as module

module._INTERVAL_S = 0
if sys.argv[1] == "full":  # Only the first young collection is within the budget.
    module._YOUNG_DUTY_CYCLE, module._MIN_FULL_INTERVAL_S, module._FULL_DUTY_CYCLE = 1e-12, 0.2, 1
else:
    module._MIN_FULL_INTERVAL_S, module._YOUNG_DUTY_CYCLE = 1e9, 1e9

class Cycle:
    def __init__(self):
        self.reference = self

async def main():
    task = asyncio.create_task(module.collect_garbage())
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
