"""Turns the body of a submission, or a stored sweep, into a ledger entry."""

import time

import msgspec

from qpunet.circuit.text import check_text_size, normalize_circuit_text
from qpunet.errors import InvalidInputError
from qpunet.ledger.entries import SubmitSweep
from qpunet.ledger.model import ConfigurationKey, ConfigurationSpec, StoredSweep
from qpunet.ledger.state import LedgerState
from qpunet.server.cooperation import iterate_cooperatively
from qpunet.server.subprocess_tasks import ParsedSubmission, ParseTask
from qpunet.spec.configuration import Configuration, StoredCircuit
from qpunet.spec.submission import MAX_CONFIGURATION_COUNT, Submission
from qpunet.spec.validation import parse_json

_PATTERN_LIMITS = (
    (b'"qpu_count"', MAX_CONFIGURATION_COUNT, "configurations"),
    (b"{", 2_000_000, "objects"),
    (b",", 20_000_000, "values"),
)


class _Outline(msgspec.Struct):
    configurations: msgspec.Raw


def _check_size(body: bytes) -> None:
    """Pydantic builds and validates the whole document before it checks a list's length."""
    try:
        text = bytes(msgspec.json.decode(body, type=_Outline).configurations)
    except (ValueError, RecursionError):
        return  # Pydantic describes the error.
    for pattern, limit, unit in _PATTERN_LIMITS:
        if (count := text.count(pattern)) > limit:
            raise InvalidInputError(f"the submission has {count:,} {unit}; the limit is {limit:,}")


def _check_circuit_size(digest: str, text: bytes) -> None:
    """An oversized circuit is refused before every host stores it."""
    try:
        check_text_size(normalize_circuit_text(text))
    except InvalidInputError as error:
        raise InvalidInputError(f"circuits[{digest!r}]: {error}") from None


def _build_spec(configuration: Configuration) -> ConfigurationSpec:
    circuit = configuration.circuit
    return ConfigurationSpec(
        configuration.model_dump_json(),
        configuration.shots,
        configuration.max_errors,
        circuit.digest if isinstance(circuit, StoredCircuit) else None,
        configuration.estimate.precision if configuration.estimate else msgspec.UNSET,
        configuration.plan.file.digest if configuration.plan.file else msgspec.UNSET,
    )


def parse_submission(task: ParseTask) -> ParsedSubmission:
    """Validate the body of `task`, or raise `InvalidInputError`. A missing key stays empty."""
    _check_size(task.body)
    submission = parse_json(Submission, task.body)
    for digest, text in submission.circuits.items():
        _check_circuit_size(digest, text)
    entry = SubmitSweep(
        task.owner,
        submission.idempotency_key or "",
        submission.name,
        list(map(_build_spec, submission.configurations)),
        submission.swept_keys,
        time.time(),
    )
    return ParsedSubmission(entry, [*submission.circuits.values(), *submission.plan_files.values()])


def _upgrade_spec(spec: ConfigurationSpec) -> ConfigurationSpec:
    """Add the keys that the release that stored `spec` lacked."""
    try:
        return _build_spec(parse_json(Configuration, spec.configuration_json.encode()))
    except InvalidInputError:
        return spec  # Its compilation refuses it, and the sweep's other configurations run.


async def rebuild_submission(
    state: LedgerState, sweep: StoredSweep, owner: str, idempotency_key: str
) -> SubmitSweep:
    """Return the entry that the original body of the stored `sweep` gives in this release."""
    specs = [
        _upgrade_spec(state.get_spec(ConfigurationKey(sweep.sweep_id, index)))
        async for index in iterate_cooperatively(range(sweep.configuration_count))
    ]
    return SubmitSweep(owner, idempotency_key, sweep.name, specs, sweep.swept_keys, time.time())


async def is_stored(state: LedgerState, entry: SubmitSweep) -> bool:
    """Return whether `entry` repeats a submission, even one that an earlier release stored."""
    if (sweep := state.get_sweep(entry.sweep_id)) is None:
        return False
    if sweep.fingerprint == entry.fingerprint:
        return True
    stored = await rebuild_submission(state, sweep, entry.owner, entry.idempotency_key)
    return stored.fingerprint == entry.fingerprint
