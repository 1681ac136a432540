"""An expanded sweep, as a client sends it."""

from typing import Annotated, Literal, Self

from pydantic import (
    AfterValidator,
    Field,
    StringConstraints,
    TypeAdapter,
    WithJsonSchema,
    model_validator,
)

from qpunet.spec.configuration import Configuration, StoredCircuit, hash_circuit_text
from qpunet.spec.validation import FrozenModel, Label, reject_control_characters

MAX_CONFIGURATION_COUNT = 10_000
MAX_SUBMISSION_BYTES = 256 << 20
MAX_PRIORITY = 1_000_000

Priority = Annotated[int, Field(ge=-MAX_PRIORITY, le=MAX_PRIORITY, strict=True)]
Tag = Annotated[
    str,
    StringConstraints(strip_whitespace=True, min_length=1, max_length=100),
    AfterValidator(reject_control_characters),
]
Tags = Annotated[
    tuple[Tag, ...], Field(max_length=32), AfterValidator(lambda tags: tuple(sorted(set(tags))))
]
_Texts = dict[str, Annotated[bytes, WithJsonSchema({"type": "string"})]]


def _check_texts(key: str, texts: _Texts, expected_digests: set[str]) -> None:
    if mismatched := expected_digests.symmetric_difference(texts):
        raise ValueError(
            f"digest {min(mismatched)[:64]!r} must be in both {key} and a configuration"
        )
    for digest, text in texts.items():
        if hash_circuit_text(text) != digest:
            raise ValueError(f"{key}[{digest!r}] does not have that SHA-256 digest")


class QueueOptions(FrozenModel):
    """The keys of a `Submission` that no sweep file has."""

    priority: Priority = 0
    tags: Tags = ()


class Submission(FrozenModel):
    """A sweep with everything that it refers to.

    Attributes:
        circuits: the Stim text of every `StoredCircuit` in UTF-8, by digest.
        plan_files: the text of every `StoredPlanFile` likewise.
        swept_keys: the keys of the results' `parameters` that vary, slowest first.
        idempotency_key: submissions of one user with the same key are one sweep.
        priority: of the user's sweeps, the highest runs first. A repeated key does not change it.
    """

    version: Literal[1] = 1
    name: Label
    configurations: Annotated[
        tuple[Configuration, ...],
        Field(min_length=1, max_length=MAX_CONFIGURATION_COUNT, fail_fast=True),
    ]
    circuits: _Texts = Field(default_factory=dict)
    plan_files: _Texts = Field(default_factory=dict)
    swept_keys: Annotated[tuple[Label, ...], Field(max_length=100)] = ()
    idempotency_key: Label | None = None
    priority: Priority = 0
    tags: Tags = ()

    def get_circuit_text(self, configuration: Configuration) -> bytes | None:
        """Return the Stim text of `configuration`, or None if a generator makes it."""
        circuit = configuration.circuit
        return self.circuits[circuit.digest] if isinstance(circuit, StoredCircuit) else None

    def get_plan_file_text(self, configuration: Configuration) -> bytes | None:
        """Return the text of the plan file of `configuration`, if it has one."""
        return self.plan_files[configuration.plan.file.digest] if configuration.plan.file else None

    def encode_json(self) -> bytes:
        """Return the body of the HTTP request."""
        return TypeAdapter(Submission).dump_json(self)

    @model_validator(mode="after")
    def _check_digests(self) -> Self:
        circuits = (configuration.circuit for configuration in self.configurations)
        digests = {circuit.digest for circuit in circuits if isinstance(circuit, StoredCircuit)}
        _check_texts("circuits", self.circuits, digests)
        files = (configuration.plan.file for configuration in self.configurations)
        _check_texts("plan_files", self.plan_files, {file.digest for file in files if file})
        return self
