import json

import pytest

from qpunet.host.server.submissions import parse_submission
from qpunet.host.subprocess_tasks import ParseTask
from qpunet.spec.configuration import hash_circuit_text
from qpunet.support.errors import InvalidInputError


@pytest.mark.parametrize(
    ("entry", "count", "message"),
    [
        (b'{"network": {"qpu_count": 2}}', 10_001, "10,001 configurations; the limit is 10,000"),
        (b"{}", 2_000_000, "2,000,001 objects; the limit"),
        (b"0", 20_000_001, "20,000,001 values; the limit"),
    ],
)
def test_an_oversized_list_is_refused_before_validation(entry, count, message):
    body = b'{"name": "large", "configurations": [%s]}' % ((entry + b",") * count)[:-1]
    with pytest.raises(InvalidInputError, match=message):
        parse_submission(ParseTask(body, "ada"))


@pytest.mark.parametrize(
    "body", [b"", b"\xff", b"[]", b'{"configurations": ' + b"[" * 100_000], ids=len
)
def test_a_malformed_body_is_invalid_input(body):
    with pytest.raises(InvalidInputError):
        parse_submission(ParseTask(body, "ada"))


def test_an_oversized_circuit_is_refused_before_it_is_stored():
    text = "# 😀\r\nREPEAT 99999999 {\r\nH 0\r\n}"
    digest = hash_circuit_text(text)
    configuration = {"circuit": {"digest": digest, "name": "a"}, "network": {"qpu_count": 2}}
    body = {"name": "large", "configurations": [configuration], "circuits": {digest: text}}
    with pytest.raises(InvalidInputError, match=f"{digest}.*line 2.*the limit is 32,000,000"):
        parse_submission(ParseTask(json.dumps(body).encode(), "ada"))


@pytest.mark.parametrize("labels", [{"noise": 0.01}, {"alternate_rounds": True}])
def test_options_that_only_the_client_applies_are_refused(labels):
    def parse_circuit_table(text, keys):
        digest = hash_circuit_text(text)
        circuit = {"digest": digest, "name": "a"} | keys
        configuration = {"circuit": circuit, "network": {"qpu_count": 2}}
        body = {"name": "a", "configurations": [configuration], "circuits": {digest: text}}
        return parse_submission(ParseTask(json.dumps(body).encode(), "ada"))

    with pytest.raises(InvalidInputError, match=rf"configurations\[0\].circuit.{min(labels)} = "):
        parse_circuit_table("M 0", labels)
    defaults = {"noise": None, "noise_model": "standard", "alternate_rounds": False, "distance": 3}
    assert parse_circuit_table("M 0", defaults | labels).blobs == [b"M 0"]
    assert parse_circuit_table("M(0.01) 0", {"noise": 0.01}).blobs == [b"M(0.01) 0"]
