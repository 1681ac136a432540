"""Converts between the bodies of submissions, ledger entries and archives of their files."""

import functools
import io
import re
import time
import zipfile
from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger.entries import SubmitSweep
from qpunet.control.ledger.model import ConfigurationSpec
from qpunet.control.ledger.shared_values import extract_shared_values, insert_shared_values
from qpunet.host.subprocess_tasks import (
    ArchiveTask,
    Comparison,
    ComparisonTask,
    ParsedSubmission,
    ParseTask,
    RebuildTask,
    ReplyBody,
)
from qpunet.simulation.circuit.noise_model import find_noisy_instruction
from qpunet.simulation.circuit.scanner import scan_text
from qpunet.simulation.circuit.text import check_text_size, normalize_circuit_text
from qpunet.spec.configuration import Configuration, StoredCircuit
from qpunet.spec.submission import Submission
from qpunet.spec.submission_limits import check_body_size
from qpunet.spec.sweep_export import SweepExport
from qpunet.spec.validation import parse_json
from qpunet.support.errors import InvalidInputError
from qpunet.support.network.compression import decompress_blob

_SERIES = re.compile(r'(?<=[{,])"series":(null|\[[^]]*\])')
"""That key of a configuration, in compact JSON."""

_MAX_CONFIGURATION_BYTES = 4 << 20
_MAX_STORED_BYTES = 32 << 20
"""Hosts decode a configuration, and a sweep's entry, in one step that delays their heartbeats."""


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
    check_body_size(task.body)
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
    blobs = [*submission.circuits.values(), *submission.plan_files.values()]
    return ParsedSubmission(entry, [memoryview(blob) for blob in blobs])


def _upgrade_spec(spec: ConfigurationSpec) -> ConfigurationSpec:
    """Add the keys that the release that stored `spec` lacked."""
    if len(spec.configuration_json) > _MAX_CONFIGURATION_BYTES:
        return spec
    try:
        return _build_spec(parse_json(Configuration, spec.configuration_json.encode()))
    except InvalidInputError:
        return spec  # Its compilation refuses it, and the sweep's other configurations run.


def iterate_specs(entry: SubmitSweep) -> Iterator[ConfigurationSpec]:
    """Yield the configurations of `entry` with their shared values."""
    shared_values = entry.shared_values or {}
    for spec in entry.configurations:
        text = insert_shared_values(spec.configuration_json, shared_values.__getitem__)
        yield replace(spec, configuration_json=text)


def rebuild_submission(task: RebuildTask) -> ParsedSubmission:
    """Return the entry that the original body of a stored sweep gives in this release."""
    stored, specs = task.entry, _SpecList()
    for spec in iterate_specs(stored):
        specs.add_spec(_upgrade_spec(spec))
    entry = specs.build_entry(stored.owner, stored.idempotency_key, stored.name, stored.swept_keys)
    return ParsedSubmission(replace(entry, tags=stored.tags), [])


def _clear_series(entry: SubmitSweep) -> SubmitSweep:
    specs = [
        replace(spec, configuration_json=_SERIES.sub('"series":null', spec.configuration_json))
        for spec in entry.configurations
    ]
    return replace(entry, configurations=specs)


def compare_submissions(task: ComparisonTask) -> Comparison:
    """Return whether a submission repeats one that an earlier release stored."""
    entry, stored = task.entry, rebuild_submission(RebuildTask(task.stored_entry)).entry
    if not _SERIES.search(next(iterate_specs(task.stored_entry)).configuration_json):
        entry = _clear_series(entry)  # Since version 0.5, clients derive it from the same axes.
    return Comparison(stored.fingerprint == entry.fingerprint)


def build_archive(task: ArchiveTask) -> ReplyBody:
    """Return a ZIP archive of `sweep.toml` and the circuit, plan and partition files it names."""
    export, content = SweepExport(task.entry.name, task.entry.swept_keys), io.BytesIO()
    for spec in iterate_specs(task.entry):
        export.add_configuration(msgspec.json.decode(_upgrade_spec(spec).configuration_json))
    with zipfile.ZipFile(content, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        for path, text in export.format_files().items():
            archive.writestr(path, text)
        for path, digest in export.blob_digests.items():
            if (blob := decompress_blob(digest, task.blobs[digest])) is None:
                raise OSError(f"blob {digest} is corrupt")
            archive.writestr(path, blob)
    return ReplyBody(content.getbuffer())
