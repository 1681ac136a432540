"""An expanded sweep, as a client sends it."""

from typing import Annotated, Literal, Self

from pydantic import Field, TypeAdapter, WithJsonSchema, model_validator

from qpunet.spec.configuration import Configuration, StoredCircuit, hash_circuit_text
from qpunet.spec.validation import FrozenModel, Label

MAX_CONFIGURATION_COUNT = 10_000
MAX_SUBMISSION_BYTES = 256 << 20


class Submission(FrozenModel):
    """A sweep with everything that it refers to.

    Attributes:
        circuits: the Stim text of every `StoredCircuit` in UTF-8, by digest.
        swept_keys: the keys of the results' `parameters` that vary, slowest first.
        idempotency_key: submissions of one user with the same key are one sweep.
    """

    version: Literal[1] = 1
    name: Label
    configurations: Annotated[
        tuple[Configuration, ...],
        Field(min_length=1, max_length=MAX_CONFIGURATION_COUNT, fail_fast=True),
    ]
    circuits: dict[str, Annotated[bytes, WithJsonSchema({"type": "string"})]] = Field(
        default_factory=dict
    )
    swept_keys: Annotated[tuple[Label, ...], Field(max_length=100)] = ()
    idempotency_key: Label | None = None

    def get_circuit_text(self, configuration: Configuration) -> bytes | None:
        """Return the Stim text of `configuration`, or None if a generator makes it."""
        circuit = configuration.circuit
        return self.circuits[circuit.digest] if isinstance(circuit, StoredCircuit) else None

    def encode_json(self) -> bytes:
        """Return the body of the HTTP request."""
        return TypeAdapter(Submission).dump_json(self)

    @model_validator(mode="after")
    def _check_circuits(self) -> Self:
        circuits = (configuration.circuit for configuration in self.configurations)
        digests = {circuit.digest for circuit in circuits if isinstance(circuit, StoredCircuit)}
        if mismatched := digests.symmetric_difference(self.circuits):
            raise ValueError(
                f"digest {min(mismatched)[:64]!r} must be in both circuits and a configuration"
            )
        for digest, text in self.circuits.items():
            if hash_circuit_text(text) != digest:
                raise ValueError(f"circuits[{digest!r}] does not have that SHA-256 digest")
        return self
