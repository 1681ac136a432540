"""The messages from a host to an executor.

A lease holds all that its work needs, or the digests of files for `LeaseChannel.fetch_file`. It
only avoids duplicate work: the ledger drops a second commit of any result.
"""

import msgspec

from qpunet.spec.plans import ConfigurationKey, Phase, Plan


class _Order(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class Source(msgspec.Struct, frozen=True, array_like=True):
    """A configuration's input to the compiler. A digest is None if there is no such file."""

    key: ConfigurationKey
    configuration_json: str
    circuit_digest: str | None
    plan_file_digest: str | None


class Programs(msgspec.Struct, frozen=True, array_like=True):
    """Identifies the programs of a committed plan, and says how to rebuild them.

    Attributes:
        plan: with an empty `summary_json` and `serialized_plan`, which are large.
        serialized_plan_digest: the file with the serialized plan.
        has_decoder_file: whether `plan.decoder_digest` can be fetched. Otherwise it is rebuilt.
        decoder_shot_s: the summary's CPU time for decoding a shot, if it has one.
    """

    source: Source
    plan: Plan
    serialized_plan_digest: str
    has_decoder_file: bool
    decoder_shot_s: float | None = None


class _Lease(_Order, frozen=True):
    """`lease_id` is unique within a session. Nodes share their time equally by `user`.

    The lease preempts the other work of its machine for the CPU time `priority_seconds`.
    """

    lease_id: int
    user: str
    priority_seconds: float


class PlanLease(_Lease, frozen=True):
    """Compile a configuration without a plan, send `PlanFound`, and leave the programs cached.

    Attributes:
        is_urgent: the sweep has no result yet.
        thread_count: the cores that the search may use.
        search_result: the `SearchFinished.content` of a configuration with the same search.
        serialized_plan: the decisions of a configuration with the same plan. It replaces a search.
        is_audit: the host only compares the plan.
    """

    source: Source
    is_urgent: bool = False
    thread_count: int = 1
    search_result: bytes | None = None
    serialized_plan: bytes | None = None
    is_audit: bool = False


class PrepareLease(_Lease, frozen=True):
    """Open `programs` for `phase`, from the cache or rebuilt, and send `Prepared`."""

    programs: Programs
    phase: Phase
    is_urgent: bool = False


class RunLease(_Lease, frozen=True):
    """Run the batches or estimate runs `indices` in sequence, each for all of `members`.

    Members have one `timeline_digest`, and an estimate has one member. Programs that are not open
    are prepared first, as for a `PrepareLease`.

    Attributes:
        shot_count: of each batch, for every member; 0 for an estimate.
        is_audit: other results wait for these.
    """

    members: tuple[Programs, ...]
    phase: Phase
    indices: tuple[int, ...]
    shot_count: int
    is_audit: bool = False


class CancelLease(_Order, frozen=True):
    """Stop the member `key` of a lease, or the whole lease if it is None. The ID may be unknown."""

    lease_id: int
    key: ConfigurationKey | None = None


class ReleasePrograms(_Order, frozen=True):
    """Close the programs of `key`, if they are open. No `Released` is expected."""

    key: ConfigurationKey


class UploadModel(_Order, frozen=True):
    """Send the decoder model of an ended `PlanLease` with `LeaseChannel.store_file`."""

    lease_id: int
    key: ConfigurationKey
    digest: str


Lease = PlanLease | PrepareLease | RunLease
Order = Lease | CancelLease | ReleasePrograms | UploadModel
