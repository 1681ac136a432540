"""The wire format: frames on every connection, and the control messages inside some of them.

The agent that runs a batch is its coordinator. It gives each node at most one task per attempt.
Every frame carries its attempt's ID, so data from a cancelled attempt cannot reach a newer one.
"""

import struct
from typing import Literal

import msgspec

from qpunet.spec.batches import LinkStatistics, QpuRecord, Tally
from qpunet.support.processes.supervisor import ChildExit

PROTOCOL_VERSION = 7
WORD_SHOTS = 64
RESERVATION_TIMEOUT_S = 10.0

Role = Literal["qpu", "link", "decoder"]
ROLES: tuple[Role, ...] = ("qpu", "link", "decoder")

FRAME_HEADER = struct.Struct("<QQQIIII")
"""Send time (monotonic ns, 0 if unknown), payload size, attempt ID, then the frame's label."""

FRAME_SIZE_FIELD = 1
MAX_PAYLOAD_SIZE = 1 << 40

Label = tuple[int, int, int, int]
"""A frame's kind and three values that depend on the kind."""

CONTROL_FRAME = 0  # No values. The payload is one MessagePack message of this module.
EVENT_FRAME = 1  # QPU, first shot, shot count.
CORRECTION_FRAME = 2  # Receiving QPU, sending QPU, sequence number.
RECORD_FRAME = 3  # QPU, first shot, shot count. Holds every block that has one of the shots.
CONTROL_LABEL: Label = (CONTROL_FRAME, 0, 0, 0)


class TlsFiles(msgspec.Struct, frozen=True):
    """Paths of the cluster's CA certificate and of this host's certificate and key."""

    ca: str
    certificate: str
    key: str
    revoked_serials: str | None = None
    """A file with the serial number of a refused certificate on each line. It may be absent."""


class NodeAddress(msgspec.Struct, frozen=True, array_like=True):
    """One process. A restarted node keeps its `id` and gets a new `socket_name`."""

    id: str
    role: Role
    host: str
    pid: int
    machine: str
    socket_name: str
    engine_version: int
    tcp_address: tuple[str, int] | None = None


class ShotRange(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive shots of a batch."""

    first_shot: int
    shot_count: int

    @property
    def end_shot(self) -> int:
        return self.first_shot + self.shot_count


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class OpenGang(_Message, frozen=True):
    """Tells a QPU node which QPUs of a configuration it runs, and where their peers run.

    Attributes:
        peer_nodes: by QPU, the other nodes that `qpus` exchange corrections with.
        programs: the receiver's programs by QPU, if it is on another machine than `directory`.
    """

    gang_id: int
    directory: str
    qpus: list[int]
    peer_nodes: dict[int, NodeAddress]
    programs: dict[int, bytearray]


class CloseGang(_Message, frozen=True):
    gang_id: int


class TaskHeader(msgspec.Struct, frozen=True, array_like=True):
    """What all tasks of one attempt share.

    Attributes:
        shot_count: the size of the whole batch.
        start_ns: the coordinator's wall clock when the batch began. It only orders batches.
        priority_ns: for how long after their arrival the tasks preempt other work.
    """

    attempt_id: int
    user: str
    program_key: str
    directory: str
    stream_key: int
    batch_index: int
    shot_count: int
    start_ns: int
    priority_ns: int = 0


class LinkAttempt(msgspec.Struct, frozen=True, array_like=True):
    """An attempt that needs link events, and the node of each of its QPUs."""

    header: TaskHeader
    qpu_nodes: list[NodeAddress]


class RunLinks(_Message, frozen=True):
    """Simulate the timeline of `shots` once, and send each QPU of each attempt its events.

    `shot_ns` is the coordinator's estimate of the CPU time per shot for all `attempts`.
    """

    attempts: list[LinkAttempt]
    shots: ShotRange
    shot_ns: float


class RunQpus(_Message, frozen=True):
    """Run the receiver's QPUs of a gang, and send each slice of their records to its decoder.

    If `slices` is None, the task only collects its link events until a `StartQpus`.
    """

    header: TaskHeader
    gang_id: int
    slices: list[tuple[NodeAddress, ShotRange]] | None


class StartQpus(_Message, frozen=True):
    attempt_id: int
    slices: list[tuple[NodeAddress, ShotRange]]


class RunDecoder(_Message, frozen=True):
    """Tally `slices`. `shot_ns` is the coordinator's estimate of the CPU time per shot."""

    header: TaskHeader
    slices: list[ShotRange]
    shot_ns: float
    qpu_count: int


class CancelAttempt(_Message, frozen=True):
    attempt_id: int


class Probe(_Message, frozen=True):
    """Asks for a `Status`, after a busy loop of `spin_ns` of CPU time."""

    spin_ns: int = 0


class Reserve(_Message, frozen=True):
    """Reserves memory on the node's machine for `RESERVATION_TIMEOUT_S`. Size 0 releases it."""

    token: int
    size_bytes: int


class Reservation(_Message, frozen=True):
    """A node's answer to `request`."""

    request: Reserve
    is_granted: bool


class Crash(msgspec.Struct, frozen=True):
    """How a node ended while it executed `attempt_id`."""

    attempt_id: int
    description: str
    exit: ChildExit


class Hello(_Message, frozen=True):
    """A node's answer to `Connect`. `crash` is the end of the process that it replaces."""

    address: NodeAddress
    marker_location: tuple[int, int]
    memory_limit_bytes: int
    crash: Crash | None


class Connect(_Message, frozen=True):
    """A coordinator's first message. A node disconnects on another `protocol_version`."""

    protocol_version: int


class Status(_Message, frozen=True):
    """A node's answer to `Probe`.

    Attributes:
        busy_ns: total wall time during which the node had work, whether or not it had a CPU.
        cpu_ns: total CPU time.
        queued_ns: total time in the kernel's run queue.
        active_attempts: the coordinator's attempts that have progressed since its last probe or
            that are waiting for the CPU.
        attempt_costs: by attempt, the costs that no earlier `Status` or `Report` had.
    """

    busy_ns: int
    cpu_ns: int
    queued_ns: int
    active_attempts: list[int]
    attempt_costs: dict[int, dict[str, int]]


class LinkResult(_Message, frozen=True):
    statistics: LinkStatistics


class QpuResult(_Message, frozen=True):
    records: dict[int, QpuRecord]


class DecoderResult(_Message, frozen=True):
    """The tally of `shots`, which is the next part of one of the task's slices."""

    shots: ShotRange
    tally: Tally


class TaskFailure(_Message, frozen=True):
    """A task's exception. With `is_local` it is one of `LOCAL_ERRORS`."""

    description: str
    is_local: bool = False


TaskResult = LinkResult | QpuResult | DecoderResult | TaskFailure


class Report(_Message, frozen=True):
    """A task's result, with its costs since its last report.

    Attributes:
        is_final: whether the task has ended. All of its frames have then left the process.
        foreign_backlog_ns: the estimated CPU time of the work of other coordinators on this node.
    """

    attempt_id: int
    result: TaskResult
    costs: dict[str, int]
    is_final: bool
    foreign_backlog_ns: int


TaskRequest = RunLinks | RunQpus | RunDecoder
Request = Connect | OpenGang | CloseGang | TaskRequest | StartQpus | CancelAttempt | Probe | Reserve
Reply = Hello | Status | Report | Reservation

encode_message = msgspec.msgpack.Encoder().encode
REQUEST_DECODER: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
REPLY_DECODER: msgspec.msgpack.Decoder[Reply] = msgspec.msgpack.Decoder(Reply)
