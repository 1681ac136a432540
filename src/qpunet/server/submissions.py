"""Turns the body of a submission into its ledger entry."""

import secrets
import time

import msgspec

from qpunet.circuit.text import check_text_size, normalize_circuit_text
from qpunet.errors import InvalidInputError
from qpunet.ledger.entries import SubmitSweep
from qpunet.ledger.model import ConfigurationSpec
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
    """Validate the body of `task`, or raise `InvalidInputError`."""
    _check_size(task.body)
    submission = parse_json(Submission, task.body)
    for digest, text in submission.circuits.items():
        _check_circuit_size(digest, text)
    entry = SubmitSweep(
        task.owner,
        submission.idempotency_key or secrets.token_hex(16),
        submission.name,
        list(map(_build_spec, submission.configurations)),
        submission.swept_keys,
        time.time(),
    )
    return ParsedSubmission(entry, [*submission.circuits.values(), *submission.plan_files.values()])
