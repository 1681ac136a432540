"""Decides between two results of one batch or run, and excludes the worker that was wrong."""

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import Awaitable, Callable
from typing import NoReturn

import msgspec

from qpunet.errors import UnavailableError
from qpunet.ledger.entries import (
    CommitBatch,
    CommitEstimateRun,
    DiscardPlan,
    Dispute,
    SettleDispute,
)
from qpunet.ledger.reuse import find_shared_digest
from qpunet.ledger.state import LedgerState
from qpunet.network.methods import Method
from qpunet.replication.host import LedgerHost
from qpunet.spec.estimates import RunResult
from qpunet.spec.plans import ConfigurationKey

_logger = logging.getLogger(__name__)

_RECENT_RESULT_COUNT = 1 << 15
_CALL_TIMEOUT_S = 10.0
_POLL_INTERVAL_S = 0.5

Fingerprint = str | RunResult
"""What must be equal in two results: a batch's shot digest, or a whole run."""

VerifyResult = Callable[[ConfigurationKey, int, Fingerprint], Awaitable[bool]]
"""Returns whether this host reproduces the batch or run with an index of a configuration."""


class _Refutation(msgspec.Struct, frozen=True):
    fingerprint: Fingerprint
    reason: str
    worker_ids: set[str]


_REFUTE_RESULT = Method("refute_result", _Refutation, set[str])
"""Excludes `worker_ids`, and the workers that sent `fingerprint` to the host. Returns all those."""


def _get_fingerprint(entry: CommitBatch | CommitEstimateRun) -> Fingerprint:
    return entry.result.shot_digest if isinstance(entry, CommitBatch) else entry.result


def _find_recorded_result(
    state: LedgerState, entry: CommitBatch | CommitEstimateRun
) -> tuple[int, Fingerprint | None]:
    if isinstance(entry, CommitBatch):
        key, index = entry.key, entry.batch_index
        digests = {state.get_recorded_digest(key, index), find_shared_digest(state, key, index)}
        return index, next(iter(digests - {None, entry.result.shot_digest}), None)
    return entry.run_index, state.get_estimate_runs(entry.runs_key).get(entry.run_index)


class DisputeResolver:
    """Every host has one. A worker's ID is its `ExecutorInfo.machine`.

    Attributes:
        refusals: by ID, why a worker may no longer compute. A refused worker exits.
    """

    def __init__(self, host: LedgerHost, verify_result: VerifyResult) -> None:
        self.refusals: dict[str, str] = {}
        self._host = host
        self._verify_result = verify_result
        self._recent = deque[tuple[Fingerprint, ConfigurationKey, str]](maxlen=_RECENT_RESULT_COUNT)
        self._keys_to_discard: set[ConfigurationKey] = set()
        host.register(_REFUTE_RESULT, self._handle_refutation)

    def record_result(self, entry: CommitBatch | CommitEstimateRun, worker_id: str) -> None:
        """Remember which worker has sent `entry`."""
        self._recent.append((_get_fingerprint(entry), entry.key, worker_id))

    async def serve(self) -> NoReturn:
        """Settle the ledger's disputes while this host leads, until cancelled."""
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                await self._discard_results()
                while self._host.is_leader and (disputes := self._host.state.disputes.rows):
                    dispute_id, dispute = next(iter(disputes.items()))
                    is_upheld = await self._refute_recorded_result(dispute)
                    await self._host.append(SettleDispute(dispute_id, is_upheld))

    async def _refute_recorded_result(self, dispute: Dispute) -> bool:
        """Return whether the recorded result still differs, and no replay confirms it."""
        entry = dispute.result
        key, fingerprint = entry.key, _get_fingerprint(entry)
        index, recorded = _find_recorded_result(self._host.state, entry)
        if not dispute.is_from_worker:
            recorded = dispute.recorded
        if recorded is None or recorded == fingerprint:
            return False
        name = f"{'batch' if isinstance(entry, CommitBatch) else 'run'} {index}"
        is_confirmed = await self._verify_result(key, index, recorded)
        verb = "confirms" if is_confirmed else "refutes"
        _logger.warning("a replay %s the committed %s", verb, name, extra={"configuration": key})
        if is_confirmed or await self._verify_result(key, index, fingerprint):
            reason = (
                f"the worker's result of {name} of configuration {key.configuration_index} of "
                f"sweep {key.sweep_id} differs from that of two other runs; check its hardware "
                "and installation"
            )
            await self._exclude_senders(fingerprint if is_confirmed else recorded, reason)
        return not is_confirmed

    async def _exclude_senders(self, fingerprint: Fingerprint, reason: str) -> None:
        """The first round of calls finds the senders, and the second tells every host of them."""

        async def call_host(name: str) -> None:
            refutation = _Refutation(fingerprint, reason, set(worker_ids))
            with contextlib.suppress(UnavailableError):
                worker_ids.update(
                    await self._host.call(name, _REFUTE_RESULT, refutation, _CALL_TIMEOUT_S)
                )

        worker_ids = set[str]()
        for _ in range(2):
            await asyncio.gather(*map(call_host, self._host.state.members))

    async def _handle_refutation(self, refutation: _Refutation) -> set[str]:
        """The unfinished configurations with other results of an excluded worker run again."""
        worker_ids = refutation.worker_ids | {
            worker_id for sent, _, worker_id in self._recent if sent == refutation.fingerprint
        }
        new_ids = worker_ids - self.refusals.keys()
        self.refusals |= dict.fromkeys(new_ids, refutation.reason)
        keys = {
            key
            for sent, key, worker_id in self._recent
            if worker_id in new_ids and sent != refutation.fingerprint
        }
        if ended_keys := sorted(key for key in keys if not self._host.state.get_phase(key)):
            fields = {"configurations": ended_keys}
            _logger.error("ended configurations have results of a refuted worker", extra=fields)
        self._keys_to_discard |= keys
        with contextlib.suppress(UnavailableError):  # `serve` retries.
            await self._discard_results()
        return worker_ids

    async def _discard_results(self) -> None:
        async def discard_plan(key: ConfigurationKey) -> None:
            await self._host.append(DiscardPlan(key))
            self._keys_to_discard.discard(key)

        await asyncio.gather(*map(discard_plan, self._keys_to_discard))
