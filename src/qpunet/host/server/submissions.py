"""Turns the body of a submission, or a stored sweep, into a ledger entry."""

import functools
import re
import time

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger.entries import SubmitSweep
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationSpec, StoredSweep
from qpunet.control.ledger.shared_values import extract_shared_values
from qpunet.control.ledger.state import LedgerState
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.host.subprocess_tasks import ParsedSubmission, ParseTask
from qpunet.simulation.circuit.noise_model import find_noisy_instruction
from qpunet.simulation.circuit.scanner import scan_text
from qpunet.simulation.circuit.text import check_text_size, normalize_circuit_text
from qpunet.spec.configuration import Configuration, StoredCircuit
from qpunet.spec.submission import MAX_CONFIGURATION_COUNT, Submission
from qpunet.spec.validation import parse_json
from qpunet.support.errors import InvalidInputError

_PATTERN_LIMITS = (
    (b'"qpu_count"', MAX_CONFIGURATION_COUNT, "configurations"),
    (b"{", 2_000_000, "objects"),
    (b",", 20_000_000, "values"),
)

_SERIES = re.compile(r'(?<=[{,])"series":(null|\[[^]]*\])')
"""That key of a configuration, in compact JSON."""

_MAX_CONFIGURATION_BYTES = 4 << 20
_MAX_STORED_BYTES = 32 << 20
"""Hosts decode a configuration, and a sweep's entry, in one step that delays their heartbeats."""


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


def _check_circuit_labels(submission: Submission) -> None:
    """Refuse labels that a sweep file would apply, unless the text or a full table confirms them.

    The Python client, which has applied them, sends every key of a `StoredCircuit`.
    """

    @functools.cache
    def has_noise(digest: str) -> bool:
        return find_noisy_instruction(scan_text(submission.circuits[digest])) is not None

    for index, configuration in enumerate(submission.configurations):
        circuit = configuration.circuit
        keys = [key for key in StoredCircuit.model_fields if key != "basis"]
        if not isinstance(circuit, StoredCircuit) or circuit.model_fields_set >= set(keys):
            continue
        if circuit.alternate_rounds or (circuit.noise and not has_noise(circuit.digest)):
            key = "alternate_rounds" if circuit.alternate_rounds else "noise"
            raise InvalidInputError(
                f"configurations[{index}].circuit.{key} = {getattr(circuit, key)}: the server does "
                "not change a circuit's text; submit it with the Python client or, to label a text "
                f"that has this change, give all of {', '.join(keys)}"
            )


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


class _SpecList:
    """A sweep's configurations in their stored form, and the `shared_values` that they refer to."""

    def __init__(self) -> None:
        self.specs: list[ConfigurationSpec] = []
        self.shared_values: dict[str, str] = {}

    def add_spec(self, spec: ConfigurationSpec) -> None:
        if (size := len(spec.configuration_json)) > _MAX_CONFIGURATION_BYTES:
            raise InvalidInputError(
                f"configurations[{len(self.specs)}] has {size:,} bytes as JSON, and the limit is "
                f"{_MAX_CONFIGURATION_BYTES:,}; shorten its lists, such as link.override"
            )
        text = extract_shared_values(spec.configuration_json, self.shared_values)
        self.specs.append(replace(spec, configuration_json=text))

    def build_entry(
        self, owner: str, key: str, name: str, swept_keys: tuple[str, ...]
    ) -> SubmitSweep:
        texts = [*(spec.configuration_json for spec in self.specs), *self.shared_values.values()]
        if (size := sum(map(len, texts))) > _MAX_STORED_BYTES:
            raise InvalidInputError(
                f"the configurations have {size:,} bytes as JSON with each distinct list counted "
                f"once, and the limit is {_MAX_STORED_BYTES:,}; divide them among several sweeps"
            )
        return SubmitSweep(
            owner, key, name, self.specs, swept_keys, time.time(), self.shared_values
        )


def parse_submission(task: ParseTask) -> ParsedSubmission:
    """Validate the body of `task`, or raise `InvalidInputError`. A missing key stays empty."""
    _check_size(task.body)
    submission = parse_json(Submission, task.body)
    for digest, text in submission.circuits.items():
        _check_circuit_size(digest, text)
    _check_circuit_labels(submission)
    specs = _SpecList()
    for configuration in submission.configurations:
        specs.add_spec(_build_spec(configuration))
    key = submission.idempotency_key or ""
    entry = specs.build_entry(task.owner, key, submission.name, submission.swept_keys)
    entry = replace(entry, priority=submission.priority, tags=submission.tags)
    return ParsedSubmission(entry, [*submission.circuits.values(), *submission.plan_files.values()])


def upgrade_spec(spec: ConfigurationSpec) -> ConfigurationSpec:
    """Add the keys that the release that stored `spec` lacked."""
    if len(spec.configuration_json) > _MAX_CONFIGURATION_BYTES:
        return spec
    try:
        return _build_spec(parse_json(Configuration, spec.configuration_json.encode()))
    except InvalidInputError:
        return spec  # Its compilation refuses it, and the sweep's other configurations run.


async def rebuild_submission(
    state: LedgerState, sweep: StoredSweep, owner: str, idempotency_key: str
) -> SubmitSweep:
    """Return the entry that the original body of the stored `sweep` gives in this release."""
    specs = _SpecList()
    async for index in iterate_cooperatively(range(sweep.configuration_count)):
        specs.add_spec(upgrade_spec(state.get_spec(ConfigurationKey(sweep.sweep_id, index))))
    entry = specs.build_entry(owner, idempotency_key, sweep.name, sweep.swept_keys)
    return replace(entry, tags=sweep.tags)


def _clear_series(entry: SubmitSweep) -> SubmitSweep:
    specs = [
        replace(spec, configuration_json=_SERIES.sub('"series":null', spec.configuration_json))
        for spec in entry.configurations
    ]
    return replace(entry, configurations=specs)


async def is_stored(state: LedgerState, entry: SubmitSweep) -> bool:
    """Return whether `entry` repeats a submission, even one that an earlier release stored."""
    if (sweep := state.get_sweep(entry.sweep_id)) is None:
        return False
    if sweep.fingerprint == entry.fingerprint:
        return True
    stored = await rebuild_submission(state, sweep, entry.owner, entry.idempotency_key)
    first_spec = state.get_spec(ConfigurationKey(sweep.sweep_id, 0))
    if not _SERIES.search(first_spec.configuration_json):
        entry = _clear_series(entry)  # Since version 0.5, clients derive it from the same axes.
    return stored.fingerprint == entry.fingerprint
