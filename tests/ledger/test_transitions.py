import random
from collections import Counter, defaultdict

import msgspec
import pytest
from msgspec.structs import replace

from qpunet.control.ledger.entries import (
    AddUser,
    CancelSweep,
    EndConfiguration,
    Entry,
    RequestEstimates,
    RevokeUser,
)
from qpunet.control.ledger.model import ConfigurationKey, Totals, hash_token
from qpunet.spec.batches import Tally, combine_digests
from qpunet.spec.states import DisputeCause
from qpunet.support.network.compression import compute_digest
from tests.support.ledger_entries import (
    create_batch,
    create_plan,
    create_result,
    create_sweep,
    get_digest,
    get_key,
    wrap_results,
)


def test_retried_submission_makes_no_second_sweep(ledger):
    sweep = create_sweep("a", configuration_count=3)
    assert ledger.apply(sweep).status == "applied"
    assert ledger.apply(replace(sweep, submitted_at=5.0)).status == "duplicate"
    assert "different contents" in ledger.apply(create_sweep("a", shots=7)).reason
    assert ledger.apply(replace(sweep, owner="bob")).status == "applied"
    assert [s.state_counts for s in ledger.state.list_sweeps()] == [{"queued": 3}] * 2


@pytest.mark.parametrize("options", [{"shots": 0}, {"configuration_count": 0}])
def test_sweep_without_shots_is_rejected(ledger, options):
    assert ledger.apply(create_sweep("a", **options)).status == "rejected"
    assert ledger.state.list_sweeps() == []


def test_first_plan_wins(ledger):
    key = ledger.start_configuration()
    assert ledger.apply(create_plan(key, serialized_plan=b"other")).status == "duplicate"
    assert ledger.state.get_plan(key).serialized_plan == b"serialized_plan"


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("max_errors", [None, 1, 300, 10**6])
def test_totals_do_not_depend_on_order_duplicates_or_restarts(ledger, seed, max_errors):
    generator = random.Random(seed)
    key = ledger.start_configuration(shots=29_937, max_errors=max_errors)
    errors = [generator.choice([0, 0, 1, 3]) for _ in range(300)]
    shots = [100] * 299 + [37]
    batches = [create_batch(key, i, shot_count=shots[i], errors=errors[i]) for i in range(300)]
    limit = max_errors or float("inf")
    length = next((n for n in range(1, 301) if sum(errors[:n]) >= limit), 300)
    deliveries = batches + generator.choices(batches, k=100)
    generator.shuffle(deliveries)
    previous_shots = 0
    for batch in deliveries:
        ledger.apply(batch)
        if generator.random() < 0.01:
            ledger.reload()
        committed = list(ledger.state.get_batch_digests(key))
        totals = ledger.state.get_totals(key)
        assert max_errors is None or committed == list(range(len(committed)))
        assert totals.tally.errors == sum(errors[index] for index in committed)
        assert totals.shot_count == sum(shots[index] for index in committed) >= previous_shots
        assert ledger.state.get_sweep(key.sweep_id).committed_shots == totals.shot_count
        previous_shots = totals.shot_count
    ledger.reload()
    status = ledger.state.get_status(key)
    assert (status.state, status.committed_shots) == ("completed", sum(shots[:length]))
    assert status.outcome_digest == combine_digests(map(get_digest, batches[:length]))
    assert ledger.state.active_statuses == {}
    assert ledger.database.read_rows("held_results") == []


@pytest.mark.parametrize(
    "change",
    [
        lambda sums: {"batches": ()},
        lambda sums: {"batches": sums.batches * 2},
        lambda sums: {"batches": (sums.batches[0]._replace(batch_index=-1),)},
        lambda sums: {"batches": (sums.batches[0]._replace(batch_index=10),)},
        lambda sums: {"batches": (sums.batches[0]._replace(shot_count=99),)},
        lambda sums: {"batches": (sums.batches[0]._replace(shot_digest=""),)},
        lambda sums: {"batches": (sums.batches[0]._replace(errors=0),)},
        lambda sums: {"totals": replace(sums.totals, tally=Tally(64, errors=1))},
        lambda sums: {"totals": replace(sums.totals, shot_count=99)},
        lambda sums: {"totals": replace(sums.totals, batch_count=2)},
    ],
)
def test_inconsistent_sums_are_rejected(ledger, change):
    key = ledger.start_configuration()
    batch = create_batch(key, 0)
    outcome = ledger.apply(replace(batch, sums=replace(batch.sums, **change(batch.sums))))
    assert outcome.status == "rejected"
    assert ledger.state.get_totals(key).shot_count == 0
    assert ledger.apply(batch).status == "applied"


@pytest.mark.parametrize(
    "change",
    [
        {"program_digest": "other"},
        {"key": ConfigurationKey("unknown", 0)},
    ],
)
def test_batch_outside_the_plan_is_rejected(ledger, change):
    key = ledger.start_configuration()
    assert ledger.apply(replace(create_batch(key, 0), **change)).status == "rejected"
    status = ledger.state.get_status(key)
    assert (status.batch_count, status.prefix_length, status.later_batches) == (10, 0, ())


@pytest.mark.parametrize(
    ("options", "index", "expected_state"),
    [({}, 3, "failed"), ({"max_errors": 9}, 3, "failed"), ({"shots": 100}, 0, "completed")],
)
def test_different_shots_dispute_a_running_held_or_completed_batch(
    ledger, options, index, expected_state
):
    key = ledger.start_configuration(decoder=b"model", **options)
    ledger.apply(create_batch(key, index))
    shot_count = ledger.state.get_totals(key).shot_count
    assert ledger.apply(create_batch(key, index, errors=5)).status == "duplicate"
    assert "not reproducible" in ledger.apply(create_batch(key, index, seed=1)).reason
    assert ledger.state.get_status(key).dispute is DisputeCause.DUPLICATE_MISMATCH
    assert ledger.state.get_sweep(key.sweep_id).state_counts == {expected_state: 1}
    assert ledger.state.get_totals(key).shot_count == shot_count
    assert ledger.state.blob_references.rows == {}


def test_cancellation_keeps_committed_batches_and_earlier_verdicts(ledger):
    key = ledger.start_configuration(configuration_count=3, circuit=b"H 0", decoder=b"model")
    ledger.apply(create_batch(key, 4))
    refusal = EndConfiguration(key._replace(configuration_index=1), "refused", "over budget")
    assert [ledger.apply(refusal).status for _ in range(2)] == ["applied", "duplicate"]
    assert len(ledger.state.blob_references.rows) == 2
    cancel = CancelSweep(key.sweep_id)
    assert [ledger.apply(cancel).status for _ in range(2)] == ["applied", "duplicate"]
    assert "cancelled" in ledger.apply(create_batch(key, 5)).reason
    assert ledger.apply(EndConfiguration(key, "failed", "late")).status == "rejected"
    assert ledger.state.get_sweep(key.sweep_id).state_counts == {"cancelled": 2, "refused": 1}
    assert list(ledger.state.get_batch_digests(key)) == [4]
    assert list(ledger.state.blob_references.rows) == [compute_digest(b"H 0")]


def test_a_configuration_with_shots_fails_instead_of_being_refused(ledger):
    ledger.apply(create_batch(key := ledger.start_configuration(), 0))
    refusal = EndConfiguration(key, "refused", "the decoder is not installed")
    assert [ledger.apply(refusal).status for _ in range(2)] == ["applied", "duplicate"]
    assert ledger.state.get_status(key).state == "failed"


def test_totals_exceed_64_bits(ledger):
    key = ledger.start_configuration()
    for index in range(5):
        ledger.apply(create_batch(key, index, duration=2**63 + 1))
    ledger.reload()
    assert ledger.state.get_totals(key).link_statistics.duration == 5 * (2**63 + 1)


@pytest.mark.parametrize("max_errors", [None, 10**6])
@pytest.mark.parametrize("bit_counts", [[20], [63, 64], [20, 20, 20, 70]])
def test_packed_counters_add_like_integers(ledger, max_errors, bit_counts):
    generator = random.Random(0)
    key = ledger.start_configuration(shots=4000, max_errors=max_errors)
    expected = defaultdict(Counter)

    def list_lists(value):
        return [(n, v) for n, v in msgspec.structs.asdict(value).items() if isinstance(v, list)]

    def fill_lists(value, length):
        bit_count = generator.choice(bit_counts)
        lists = {}
        for offset, (name, _) in enumerate(list_lists(value)):
            lists[name] = [generator.getrandbits(bit_count) for _ in range(length + offset)]
            expected[name].update(dict(enumerate(lists[name])))
        return replace(value, **lists)

    for index in generator.sample(range(40), 40):
        result, length = create_result(key, index), generator.choice([2, 2, 2, 2, 3])
        statistics = fill_lists(result.link_statistics, length)
        result = replace(result, link_statistics=statistics, tally=fill_lists(result.tally, length))
        batch = wrap_results(key, {index: result})
        totals = batch.sums.totals.unpack()
        assert totals == Totals.from_result(result)
        unpacked = replace(batch, sums=replace(batch.sums, totals=totals))
        assert ledger.apply(batch if index % 7 else unpacked).status == "applied"
        if index % 5 == 0:
            ledger.reload()
    totals = ledger.state.get_totals(key)
    actual = dict(list_lists(totals.link_statistics) + list_lists(totals.tally))
    assert actual == {name: list(sums.values()) for name, sums in expected.items()}


def test_malformed_packed_counters_do_not_decode():
    entry_json = msgspec.json.encode(create_batch(ConfigurationKey("a", 0), 0))
    with pytest.raises(msgspec.ValidationError, match="does not describe 0 bytes"):
        msgspec.json.decode(
            entry_json.replace(b'"counters":[[0,0,', b'"counters":[[0,1,'), type=Entry
        )


def test_delayed_retries_neither_restore_nor_revoke_a_token(ledger):
    old, new = AddUser("bob", hash_token("old")), AddUser("bob", hash_token("new"))
    revocation = RevokeUser("bob", old.token_hash)
    outcomes = [ledger.apply(entry) for entry in (old, new, revocation, new, old, revocation)]
    assert [outcome.status for outcome in outcomes] == [
        *("applied", "rejected", "applied", "applied", "duplicate", "duplicate")
    ]
    assert ledger.state.authenticate("old") is None
    assert ledger.state.authenticate("new").name == "bob"
    assert ledger.apply(RevokeUser("nobody")).status == "rejected"


def test_only_active_sweeps_stay_resident_and_the_index_survives_a_reload(ledger):
    sweeps = [replace(create_sweep(str(i)), owner=owner) for i, owner in enumerate("abab")]
    for sweep in sweeps:
        ledger.apply(sweep)
    ledger.apply(create_plan(get_key(sweeps[1])))
    ledger.apply(create_batch(get_key(sweeps[1]), 0))
    for sweep in sweeps[:2]:
        ledger.apply(CancelSweep(sweep.sweep_id))
    for _ in range(2):
        table = ledger.state.sweeps
        assert list(table.active) == [sweep.sweep_id for sweep in sweeps[2:]]
        assert [sweep.name for sweep in table.iterate_newest()] == ["3", "2", "1", "0"]
        assert [sweep.name for sweep in table.iterate_newest("a")] == ["2", "0"]
        assert (+table.state_counts, table.committed_shots) == ({"queued": 2, "cancelled": 2}, 100)
        ledger.reload()


def test_a_request_takes_effect_at_most_once_whatever_its_outcome(ledger):
    revocation = RevokeUser("bob", request_id="revoke")
    addition = AddUser("bob", hash_token("second"), request_id="add")
    entries = [revocation, AddUser("bob", hash_token("first")), addition]
    assert [ledger.apply(entry).status for entry in entries] == ["rejected", "applied", "rejected"]
    ledger.reload()
    assert ledger.apply(revocation).status == "rejected"
    assert ledger.apply(RevokeUser("bob")).status == "applied"
    assert "already exists" in ledger.apply(addition).reason
    assert ledger.state.list_users() == []


def test_concurrent_revocations_keep_one_administrator(ledger):
    for name in ("ada", "bob"):
        ledger.apply(AddUser(name, hash_token(name), is_administrator=True))
    outcomes = [ledger.apply(RevokeUser(name, keeps_administrator=True)) for name in ("ada", "bob")]
    assert [outcome.reason for outcome in outcomes] == [None, "bob is the last administrator"]


@pytest.mark.parametrize("has_request_id", [False, True])
def test_a_delayed_cancellation_keeps_a_later_estimate(ledger, has_request_id):
    key = ledger.start_configuration()

    def get_revision():
        return ledger.state.get_sweep(key.sweep_id).revision

    fields = {"request_id": "cancel"} if has_request_id else {"revision": get_revision()}
    assert ledger.apply(cancel := CancelSweep(key.sweep_id, **fields)).status == "applied"
    ledger.apply(RequestEstimates(key.sweep_id, [0], 1.3, get_revision()))
    assert ledger.apply(cancel).status == "duplicate"
    assert ledger.state.get_estimate(key).state == "queued"
    ledger.apply(CancelSweep(key.sweep_id, revision=get_revision(), request_id="other"))
    assert ledger.state.get_estimate(key).state == "cancelled"
