"""The order of sweeps, their shared lists, their queue limit and their digests."""

import json
import random
from collections import Counter

from msgspec.structs import replace

from qpunet.control.ledger.digest_pages import DigestPageTable
from qpunet.control.ledger.model import ConfigurationSpec, Position
from qpunet.control.ledger.records import Record
from qpunet.control.ledger.shared_values import extract_shared_values
from qpunet.control.ledger.transitions import apply_record
from qpunet.spec.batches import combine_digests
from tests.support.ledger_entries import (
    BATCH_SIZE,
    create_batch,
    create_plan,
    create_sweep,
    get_digest,
    get_key,
)
from tests.support.ledger_state import ledger  # noqa: F401


def test_sweeps_of_one_record_are_listed_in_the_same_order_after_a_reload(ledger):  # noqa: F811
    for names in ("abcdefgh", "ijklmnop"):
        sweeps = [replace(create_sweep(name), owner=str(ord(name) % 2)) for name in names]
        record = Record.create(ledger.head, Position(), "", sweeps)
        ledger.head = record.id
        apply_record(ledger.state, record)
    owners = (None, "0", "1")
    expected = [list(ledger.state.sweeps.iterate_newest(owner)) for owner in owners]
    ledger.reload()
    assert [list(ledger.state.sweeps.iterate_newest(owner)) for owner in owners] == expected
    assert list(ledger.state.sweeps.iterate_newest_active()) == expected[0]


def test_the_queue_limit_holds_when_a_sweep_is_applied(ledger):  # noqa: F811
    sweeps = [replace(create_sweep(n, configuration_count=2), max_queued_count=5) for n in "abc"]
    statuses = [ledger.apply(sweep).status for sweep in (*sweeps, sweeps[0])]
    assert statuses == ["applied", "applied", "rejected", "duplicate"]


def test_a_long_list_is_stored_once_and_read_back_unchanged(ledger):  # noqa: F811
    texts = [
        json.dumps(
            {"label": '\0é"{', "link": {"override": [{"qpus": [0, 1]}] * 500}, "seed": seed},
            separators=(",", ":"),
            ensure_ascii=False,
        )
        for seed in range(3)
    ]
    values = {}
    specs = [ConfigurationSpec(extract_shared_values(text, values), 1) for text in texts]
    assert len(values) == 1
    assert all(len(spec.configuration_json) < 200 for spec in specs)
    sweep = replace(create_sweep("shared"), configurations=specs, shared_values=values)
    ledger.apply(sweep)
    ledger.reload()
    assert [ledger.state.get_spec(get_key(sweep, i)).configuration_json for i in range(3)] == texts


def test_the_outcome_digest_of_many_batches_needs_only_the_last_pages(ledger, monkeypatch):  # noqa: F811
    key = ledger.start_configuration(shots=2000 * BATCH_SIZE)
    generator, digests, listed_pages = random.Random(1), {}, []
    list_digests = DigestPageTable.list_digests

    def record_page(table, row_key, page_index):
        listed_pages.append(page_index)
        return list_digests(table, row_key, page_index)

    monkeypatch.setattr(DigestPageTable, "list_digests", record_page)
    for count, index in enumerate(sorted(range(2000), key=lambda i: i + 300 * generator.random())):
        ledger.apply(batch := create_batch(key, index))
        digests[index] = get_digest(batch)
        if count == 1000:
            ledger.reload()
        if count % 97 == 0 or count == 1999:
            listed_pages.clear()
            expected = combine_digests(digests[index] for index in sorted(digests))
            assert ledger.state.get_outcome_digest(key) == expected
            assert len(listed_pages) <= 3


def test_plans_share_their_large_parts_within_a_sweep(ledger):  # noqa: F811
    sweeps = [create_sweep(name, configuration_count=3) for name in ("first", "second")]
    summaries, partition = {}, list(range(1000))
    for sweep in sweeps:
        ledger.apply(sweep)
        for key in (get_key(sweep, index) for index in range(3)):
            summaries[key] = {"partition": partition, "links": ['é"'], "tick_s": key[1]}
            entry = create_plan(key, serialized_plan=bytes(range(256)))
            plan = replace(entry.plan, summary_json=json.dumps(summaries[key]))
            ledger.apply(replace(entry, plan=plan))
    ledger.reload()
    for key, summary in summaries.items():
        plan = ledger.state.get_plan(key)
        assert (json.loads(plan.summary_json), plan.serialized_plan) == (summary, bytes(range(256)))
        assert json.loads(ledger.state.get_stored_plan(key).summary_json) == {"tick_s": key[1]}
    row_keys = [row_key for row_key, _ in ledger.database.read_rows("plan_details")]
    assert Counter(x.partition("/")[0] for x in row_keys) == {x.sweep_id: 3 for x in sweeps}
