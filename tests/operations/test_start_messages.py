"""What a start says about a host that is not ready."""

import socket
from types import SimpleNamespace

from qpunet.operations import launcher


def test_a_host_that_is_not_listening_yet_is_described_without_an_error():
    with socket.socket() as unopened:
        unopened.bind(("127.0.0.1", 0))
        address, port = unopened.getsockname()
        settings = SimpleNamespace(address=address, ports={"host-0": port})
        issue = launcher._fetch_issue(settings, "host-0", None)
    assert issue == ("no_answer", f"it is not listening on port {port} yet")
