import threading
import time

from qpunet.threads import ThreadPool, locked_property


def test_locked_property_is_computed_once_for_each_instance_and_concurrently_across_them():
    barrier, computed = threading.Barrier(2, timeout=60), []

    class Holder:
        @locked_property
        def value(self):
            computed.append(self)
            barrier.wait()
            time.sleep(0.05)
            return id(self)

    holders = [Holder(), Holder()] * 3
    assert ThreadPool(6).map_items(lambda item: item.value, holders) == list(map(id, holders))
    assert len(computed) == 2
