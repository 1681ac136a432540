"""How many nodes a host runs, and how they are configured."""

import msgspec

from qpunet.compute.nodes.messages import Role, TlsFiles
from qpunet.support.processes.resources import count_cores, get_memory_bytes

_QPU_NODES_PER_CORE = 2
_MAX_DEFAULT_QPU_NODES = 64


class NodeCounts(msgspec.Struct, frozen=True):
    """The number of nodes of each role."""

    qpu: int
    link: int
    decoder: int

    @classmethod
    def from_core_count(
        cls, core_count: int | None = None, qpu_node_count: int | None = None
    ) -> "NodeCounts":
        """Return the counts for a whole machine. Link and decoder nodes can each fill it.

        There are at least two decoder nodes, since a plug-in can block one for good.
        """
        core_count = core_count or count_cores()
        if qpu_node_count is None:
            qpu_node_count = min(_QPU_NODES_PER_CORE * core_count, _MAX_DEFAULT_QPU_NODES)
        return cls(qpu_node_count, core_count, max(core_count, 2))

    def get_share(self, host_index: int, host_count: int) -> "NodeCounts":
        """Return one host's part of a machine's nodes.

        Every host gets a link and a decoder node, so that the machine outlives any of its hosts.
        """
        qpu, link, decoder = (
            len(range(host_index, count, host_count)) for count in self.to_dict().values()
        )
        return NodeCounts(qpu, max(link, 1), max(decoder, 1))

    def to_dict(self) -> dict[Role, int]:
        return {"qpu": self.qpu, "link": self.link, "decoder": self.decoder}


class NodeOptions(msgspec.Struct, frozen=True):
    """One host's nodes.

    Attributes:
        socket_directory: the same for all hosts of a machine, which thereby share their nodes.
        qpus_per_node: None runs one QPU per node, or more if the machine has too few nodes. With a
            number, a gang takes the missing nodes from other machines.
        memory_limit_bytes: for one batch, and for one node. The default is half of the memory.
        listen_host: this host's address for nodes of other machines. It needs `tls`.
    """

    host: str
    socket_directory: str
    counts: NodeCounts
    qpus_per_node: int | None = None
    memory_limit_bytes: int | None = None
    listen_host: str | None = None
    tls: TlsFiles | None = None

    def get_memory_limit(self) -> int:
        return self.memory_limit_bytes or get_memory_bytes() // 2
