import random
import tracemalloc

from qpunet.control.ledger import caches
from qpunet.control.ledger.model import Plan, Totals
from qpunet.spec.batches import LinkStatistics


def test_the_tables_together_stay_within_their_part_of_the_budget(ledger, monkeypatch):
    monkeypatch.setattr(caches, "CACHE_BYTES", 4 << 20)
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
