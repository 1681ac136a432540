import random
import tracemalloc

from qpunet import Sweep
from qpunet.control.ledger import caches
from qpunet.control.ledger.entries import SubmitSweep
from qpunet.control.ledger.model import ConfigurationSpec, Plan, Totals
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.tables import encode_value
from qpunet.control.scheduler.ledger_feed import LedgerFeed
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.spec.batches import LinkStatistics


def test_the_tables_together_stay_within_their_part_of_the_budget(ledger, monkeypatch):
    fraction = caches._WEIGHTS["table_rows"] / sum(caches._WEIGHTS.values())
    monkeypatch.setattr(caches, "CACHE_BYTES", (1 << 20) / fraction)
    generator, keys = random.Random(0), list(map(str, range(300)))
    for key in keys:
        counts = [generator.randrange(1000, 10**6) for _ in range(500)]
        ledger.state.totals[key] = Totals(link_statistics=LinkStatistics(link_ebit_count=counts))
        ledger.state.plans[key] = Plan(b"", "x" * 20_000, "", 1, 0, 1, 1)
        ledger.state.digest_pages[key] = {i: generator.randbytes(16).hex() for i in range(62)}
    ledger.reload()
    tracemalloc.start()
    try:
        for table in (ledger.state.totals, ledger.state.plans, ledger.state.digest_pages):
            assert all(table[key] is table[key] for key in keys)
            assert 1 << 18 < tracemalloc.get_traced_memory()[0] < 1 << 20
    finally:
        tracemalloc.stop()


def test_an_encoded_row_takes_only_its_compressed_size():
    text = "x" * 1_000_000
    tracemalloc.start()
    try:
        encoded = encode_value(text)
        assert tracemalloc.get_traced_memory()[0] < len(encoded) + 10_000
    finally:
        tracemalloc.stop()


def test_a_queued_configuration_takes_the_leader_under_1500_bytes(ledger):
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 5, "noise": 0.001}
    sweep = Sweep(circuit=circuit, network={"qpu_count": 2}, sweep={"seed": list(range(2000))})
    specs = [ConfigurationSpec(x.model_dump_json(), 1000) for x in sweep.configurations]
    ledger.apply(SubmitSweep("alice", "key", "name", specs))
    ledger.reload()
    tracemalloc.start()
    try:
        state = LedgerState(ledger.database, ledger.state.position)
        feed = LedgerFeed(scheduler := Scheduler(), state)
        while feed.update_next():
            pass
        for table in state.tables:
            table.set_value_type(table._decoder.type)  # This empties its cache.
        assert len(scheduler.queue.works) == len(specs)
        assert tracemalloc.get_traced_memory()[0] < 1500 * len(specs)
    finally:
        tracemalloc.stop()
