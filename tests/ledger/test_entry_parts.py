"""A large entry in parts has the effect of the whole one, and leaves no row behind."""

import random

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger import entry_parts
from qpunet.control.ledger.entries import UNKNOWN_CALLER
from qpunet.control.ledger.entry_parts import MISSING_PARTS, PART_BYTES, split_entry
from tests.support.ledger_entries import create_large_sweep, get_key


def split_sweep(sweep):
    return split_entry(sweep, msgspec.json.encode(sweep))


def list_part_rows(ledger):
    ledger.reload()
    return ledger.database.read_rows("entry_parts") + ledger.database.read_rows("open_entries")


def test_the_last_part_applies_the_entry_once_despite_retries_and_restarts(ledger):
    sweep = create_large_sweep("large", 3 * PART_BYTES, circuit=b"H 0")
    *parts, last_part = split_sweep(sweep)
    assert len(parts) == 3 and last_part.blob_digests == sweep.blob_digests
    for expected_status in ("applied", "duplicate"):
        for count, part in enumerate(parts, 1):
            ledger.apply(part)
            ledger.apply(random.Random(count).choice(parts[:count]))
            ledger.reload()
        assert len(ledger.state.list_sweeps()) == (expected_status == "duplicate")
        assert ledger.apply(last_part).status == expected_status
        assert ledger.apply(last_part).reason == MISSING_PARTS
    assert ledger.state.get_spec(get_key(sweep)) == sweep.configurations[0]
    assert list_part_rows(ledger) == []


def test_an_entry_in_parts_needs_a_valid_token(ledger):
    sweep = replace(create_large_sweep("large", PART_BYTES), caller_token_hash="unknown")
    assert [ledger.apply(part).reason for part in split_sweep(sweep)] == [None, UNKNOWN_CALLER]


def test_abandoned_parts_expire(ledger, monkeypatch):
    monkeypatch.setattr(entry_parts, "_RETENTION_RECORD_COUNT", 2)
    abandoned_part, last_part = split_sweep(create_large_sweep("abandoned", PART_BYTES))
    ledger.apply(abandoned_part)
    for part in split_sweep(create_large_sweep("other", 3 * PART_BYTES)):
        assert ledger.apply(part).status == "applied"
    assert list_part_rows(ledger) == []
    assert ledger.apply(last_part).reason == MISSING_PARTS


def test_parts_that_do_not_decode_are_rejected(ledger):
    [part] = split_sweep(create_large_sweep("large", 100))
    assert "do not decode" in ledger.apply(replace(part, data=part.data[:-1])).reason
