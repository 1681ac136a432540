"""A model of etcd: a linearizable store that answers while a majority of its members does."""

from dataclasses import dataclass, field

from faults.simulation.world import Process, World, sleep
from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.replication.protocol.errors import EtcdUnavailableError
from qpunet.control.replication.protocol.messages import ETCD_TIMEOUT_S, StartEtcdRequest
from qpunet.support.errors import UnavailableError

_RETRY_DELAY_S = 0.3


@dataclass(eq=False)
class EtcdCluster:
    """`members` has each one's host process once started. `logs` has the records by epoch."""

    epoch: int
    members: dict[str, Process | None]
    logs: dict[int, list[Record]] = field(default_factory=dict)


class EtcdService:
    """Every etcd process of the simulation. Each one pauses and ends with its host's process."""

    def __init__(self, world: World) -> None:
        self.world = world
        self._host_clusters: dict[str, EtcdCluster] = {}
        self._initial_clusters: dict[tuple[object, ...], EtcdCluster] = {}

    def start_member(self, name: str, process: Process, request: StartEtcdRequest) -> None:
        """Start an initial member. One that repeats an earlier start finds none of its data."""
        key = request.epoch, *request.peer_urls
        cluster = self._initial_clusters.get(key)
        if cluster is None or cluster.members.get(name, process):
            members = dict.fromkeys(request.peer_urls)
            cluster = self._initial_clusters[key] = EtcdCluster(request.epoch, members)
        self.add_member(cluster, name, process)

    def add_member(self, cluster: EtcdCluster, name: str, process: Process) -> None:
        """Replace the etcd process of host `name` with a member of `cluster`."""
        cluster.members[name], self._host_clusters[name] = process, cluster

    def stop_member(self, name: str) -> None:
        """End the etcd process of host `name`."""
        self._host_clusters.pop(name, None)

    def get_cluster(self, name: str) -> EtcdCluster | None:
        """Return the cluster of the etcd process on host `name`, if one exists."""
        cluster = self._host_clusters.get(name)
        process = cluster.members.get(name) if cluster else None
        return cluster if process and process.is_alive else None

    def _can_reach(self, source: str, name: str, cluster: EtcdCluster) -> bool:
        process = cluster.members.get(name)
        return (
            process is not None
            and not process.is_paused
            and self.get_cluster(name) is cluster
            and self.world.blocked_routes.isdisjoint(((source, name), (name, source)))
        )

    def find_cluster(self, client_name: str, endpoints: list[str]) -> EtcdCluster | None:
        """Return the cluster of the first of `endpoints` that is reachable and has a quorum."""
        for name in endpoints:
            if (cluster := self.get_cluster(name)) and self._can_reach(client_name, name, cluster):
                peer_count = sum(self._can_reach(name, peer, cluster) for peer in cluster.members)
                if 2 * peer_count > len(cluster.members):
                    return cluster
        return None


@dataclass
class EtcdConnection:
    """The counterpart of `EtcdLog`. An endpoint may meanwhile run the etcd of another epoch."""

    service: EtcdService
    client_name: str
    epoch: int
    endpoints: list[str]
    is_open: bool = True

    async def reach_cluster(self, timeout_s: float = ETCD_TIMEOUT_S) -> EtcdCluster:
        """Deliver one message to or from etcd, with retries for `timeout_s`."""
        world = self.service.world
        deadline = world.now + timeout_s
        while self.is_open and world.now < deadline:
            await sleep(world.draw_latency())
            if cluster := self.service.find_cluster(self.client_name, self.endpoints):
                return cluster
            await sleep(_RETRY_DELAY_S)
        raise EtcdUnavailableError(f"the etcd of epoch {self.epoch} does not answer")

    async def append_record(self, record: Record, previous: RecordId) -> None:
        """Compare and swap the head. The reply may be lost after the write."""
        log = (await self.reach_cluster()).logs.setdefault(self.epoch, [])
        if not log and previous.position.epoch == self.epoch:
            raise EtcdUnavailableError(f"etcd holds no ledger of epoch {self.epoch}")
        if not log or log[-1].id == previous:
            log.append(record)
        elif log[-1].id != record.id:
            raise UnavailableError(f"another leader wrote record {log[-1].position}")
        await self.reach_cluster()

    async def read_tail(self, previous: RecordId) -> list[Record]:
        """Return every record after `previous`."""
        log = (await self.reach_cluster()).logs.get(self.epoch, [])
        tail = [record for record in log if record.position.index > previous.position.index]
        if not log or (tail[0].previous_digest if tail else log[-1].digest) != previous.digest:
            raise EtcdUnavailableError(f"etcd's log does not extend record {previous.position}")
        await self.reach_cluster()
        return tail
