"""Protocol bugs that the simulation must find. Each one edits the source of one real function."""

import functools
import inspect
import textwrap
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

from qpunet.control.ledger.history import TrimmedHistory
from qpunet.control.replication.protocol import peer_confirmation, poll
from qpunet.control.replication.protocol.election import Election
from qpunet.control.replication.protocol.epochs import EpochCoordinator
from qpunet.control.replication.protocol.follower_link import FollowerLink
from qpunet.control.replication.protocol.host_state import HostState
from qpunet.control.replication.protocol.leader import Leader
from qpunet.control.replication.protocol.log_writer import LogWriter
from qpunet.control.replication.protocol.messages import ReplicaReport
from qpunet.control.replication.protocol.poll import Poll
from qpunet.control.replication.protocol.replicator import Replicator


class Bug(NamedTuple):
    """Replaces `correct_source` in `function` with `faulty_source`."""

    function: Any
    correct_source: str
    faulty_source: str


BUGS = {
    "half-is-a-majority": Bug(
        Replicator.get_majority_value, "len(voters) // 2", "(len(voters) - 1) // 2"
    ),
    "read-without-confirmation": Bug(
        Leader.confirm_position, "self._confirmed_round >= round_number", "True"
    ),
    "read-before-first-commit": Bug(Leader.confirm_position, "term.is_established", "True"),
    "peer-read-ignores-head": Bug(
        peer_confirmation._is_covered, "report.head.position <= position", "True"
    ),
    "restarted-host-counts": Bug(
        HostState.start_incarnation, "is_admitted = False", "is_admitted = True"
    ),
    "admission-below-head": Bug(Leader._confirm_admission, "head.position", "state.position"),
    "bare-majority-cold-start": Bug(Poll.find_issue, "not is_forced", "False"),
    "cold-start-without-late-host": Bug(
        Poll.find_issue, "intact_count + lost_count - majority_size + 1", "0"
    ),
    "old-disk-passes-as-current": Bug(
        HostState.check_disk, "self.replica.head.position >= previous.head_position", "True"
    ),
    "one-round-of-promises": Bug(
        EpochCoordinator.collect_promises, "await self._request_promises(LEADER_TIMEOUT_S)", "first"
    ),
    "epoch-without-catch-up": Bug(
        Election._start_epoch, "promises.best.member", "self._host.member"
    ),
    "term-without-compare-and-swap": Bug(
        Election._write_first_record, "AppendToEtcd(record, previous)", "WaitForEtcd(1)"
    ),
    "commit-of-earlier-epoch": Bug(
        Leader._count_acknowledgements, "index >= self.term.position.index", "True"
    ),
    "leader-ignores-later-term": Bug(
        FollowerLink.accept_report,
        "report.term != term.position or report.promised_epoch != term.position.epoch",
        "False",
    ),
    "acknowledgement-of-other-log": Bug(
        FollowerLink.accept_report, "not replica.has_record(report.head)", "False"
    ),
    "record-before-blobs": Bug(LogWriter.store_records, "if required_digests:", "if False:"),
    "snapshot-before-blobs": Bug(
        LogWriter._install_snapshot, "record.position.index > page.durable_index", "False"
    ),
    "old-disk-completes-quorum": Bug(Poll.find_issue, "not r.knows_later_members(head)", "True"),
    "pending-from-earlier-term": Bug(
        Leader._can_acknowledge, "report.incarnation in self._admissions", "True"
    ),
    "intact-during-poll": Bug(
        Election._require_leaderless_majority, "poll.reports[self._name].is_intact", "True"
    ),
}

OPERATOR_BUGS = {
    "member-is-a-name": Bug(ReplicaReport.is_from_member, "return member", "return True or member"),
    "member-is-an-address": Bug(
        ReplicaReport.is_from_member, "self.certificate_serial not in revoked_serials", "True"
    ),
    "recovery-skips-no-epochs": Bug(
        EpochCoordinator.__init__,
        "max(highest_epoch + RECOVERY_EPOCH_GAP, int(recovery_time * 1e6))",
        "highest_epoch + 1",
    ),
    "recovery-ignores-clock": Bug(EpochCoordinator.__init__, "int(recovery_time * 1e6)", "0"),
    "history-without-labels": Bug(TrimmedHistory.includes, "is_same_epoch and", ""),
    "position-beats-majority": Bug(poll._is_outvoted, "return is_", "return False and is_"),
}
"""Those that only `operator_schedules` reach."""

_RARE_BUG_NAMES = {
    "admission-below-head",
    "cold-start-without-late-host",
    "commit-of-earlier-epoch",
    "intact-during-poll",
    "old-disk-completes-quorum",
    "old-disk-passes-as-current",
    "one-round-of-promises",
    "pending-from-earlier-term",
    "snapshot-before-blobs",
}
DETECTABLE_BUG_NAMES = sorted(BUGS.keys() - _RARE_BUG_NAMES)
"""Those that a few thousand schedules find: see journal/replication-state-machine.md."""


@functools.cache
def _read_source(function: Any) -> str:
    """A function has no source while a bug is planted in it."""
    return textwrap.dedent(inspect.getsource(function))


@contextmanager
def plant_bug(name: str) -> Iterator[None]:
    """Run the block with the bug `name` in this process."""
    function, correct_source, faulty_source = (BUGS | OPERATOR_BUGS)[name]
    source = _read_source(function)
    if source.count(correct_source) != 1:
        raise ValueError(f"{function.__qualname__} must contain {correct_source!r} exactly once")
    definitions: dict[str, Any] = {}
    exec(source.replace(correct_source, faulty_source), function.__globals__, definitions)
    correct_code, function.__code__ = function.__code__, definitions[function.__name__].__code__
    try:
        yield
    finally:
        function.__code__ = correct_code
