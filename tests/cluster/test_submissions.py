import pytest

from qpunet.cluster.submissions import parse_submission
from qpunet.cluster.worker_tasks import ParseTask
from qpunet.errors import InvalidInputError


@pytest.mark.parametrize(
    ("entry", "count", "message"),
    [
        (b'{"network": {"qpu_count": 2}}', 10_001, "10,001 configurations; the limit is 10,000"),
        (b"{}", 2_000_001, "2,000,001 objects; the limit"),
        (b"0", 20_000_002, "20,000,001 values; the limit"),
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
