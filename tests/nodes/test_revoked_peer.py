import pytest

from qpunet.compute.nodes.messages import CONTROL_LABEL, NodeAddress, TlsFiles
from qpunet.compute.nodes.sockets import SocketDirectory
from qpunet.compute.nodes.transport import TlsEndpoint, Transport
from qpunet.operations.hosts import create_local_hosts
from tests.support.cluster import wait_until


def create_transport(host, events):
    """Return a transport on a machine of its own, which appends what happens to `events`."""
    files = host.credentials
    paths = (files.ca_path, files.certificate_path, files.key_path, files.revoked_serials_path)
    return Transport(
        SocketDirectory(str(host.state_directory / "sockets")),
        TlsEndpoint("127.0.0.1", TlsFiles(*map(str, paths))),
        lambda connection, attempt_id, label, payload: events.append(bytes(payload)),
        lambda connection: events.append("closed"),
    )


@pytest.mark.parametrize(("revoked_index", "expected"), [(1, "closed"), (2, b"frame")])
def test_node_reads_no_frame_from_a_revoked_certificate(tmp_path, revoked_index, expected):
    hosts, events = create_local_hosts(tmp_path, 3), []
    receiver, sender = create_transport(hosts[0], events), create_transport(hosts[1], [])
    hosts[0].credentials.write_revoked_serials({hosts[revoked_index].credentials.read_serial()})
    address = NodeAddress(
        "node", "qpu", "host-0", 0, receiver.machine, receiver.socket_name, 1, receiver.tcp_address
    )
    sender.send(address, 1, CONTROL_LABEL, memoryview(b"frame"))

    def exchange_frames():
        sender.flush()
        sender.poll(0)
        receiver.poll(0)
        return events

    assert wait_until(exchange_frames) == [expected]
