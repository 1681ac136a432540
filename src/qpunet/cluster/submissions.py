"""Turns the body of a submission into its ledger entry."""

import secrets
import time

from qpunet.cluster.worker_tasks import ParsedSubmission, ParseTask
from qpunet.ledger.entries import SubmitSweep
from qpunet.ledger.model import ConfigurationSpec
from qpunet.spec.configuration import Configuration, StoredCircuit
from qpunet.spec.submission import Submission
from qpunet.spec.validation import parse_json


def _build_spec(configuration: Configuration) -> ConfigurationSpec:
    circuit = configuration.circuit
    return ConfigurationSpec(
        configuration.model_dump_json(),
        configuration.shots,
        configuration.max_errors,
        circuit.digest if isinstance(circuit, StoredCircuit) else None,
    )


def parse_submission(task: ParseTask) -> ParsedSubmission:
    """Validate the body of `task`, or raise `InvalidInputError`."""
    submission = parse_json(Submission, task.body)
    entry = SubmitSweep(
        task.owner,
        submission.idempotency_key or secrets.token_hex(16),
        submission.name,
        list(map(_build_spec, submission.configurations)),
        submission.swept_keys,
        time.time(),
    )
    return ParsedSubmission(entry, [text.encode() for text in submission.circuits.values()])
