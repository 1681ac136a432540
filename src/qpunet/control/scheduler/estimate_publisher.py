"""The leader's judgement of estimates: it turns committed runs into `PublishEstimate` entries."""

import asyncio
import itertools
import logging
import secrets
from collections import OrderedDict
from collections.abc import Iterator

import msgspec

from qpunet.control.ledger.entries import EndEstimate, PublishEstimate
from qpunet.control.ledger.model import SKIPPED, ConfigurationKey, ConfigurationSpec, Plan
from qpunet.control.ledger.state import LedgerState
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler.reuse_keys import format_runs_key
from qpunet.spec.estimates import EstimateInputs, decide_estimate, needs_estimate
from qpunet.support.errors import UnavailableError
from qpunet.support.processes.failure_causes import AGENT_ERRORS

_logger = logging.getLogger(__name__)

_GROUP_SIZE = 32
_RETRY_DELAY_S = 0.25


class _Summary(msgspec.Struct):
    decoder: str = ""
    predicted_error_rate: float | None = None


class _Settings(msgspec.Struct):
    postselected_detectors: str | list[int] = []


def _get_prediction(plan: Plan, spec: ConfigurationSpec) -> float | None:
    """The prediction assumes plain matching of all shots, so it bounds no better decoder."""
    summary = msgspec.json.decode(plan.summary_json, type=_Summary)
    settings = msgspec.json.decode(spec.configuration_json, type=_Settings)
    if summary.decoder not in ("matching", "pymatching") or settings.postselected_detectors:
        return None
    return summary.predicted_error_rate


def build_publication(state: LedgerState, key: ConfigurationKey) -> PublishEstimate | None:
    """Return the entry that brings the estimate of `key` up to date, or None if it is."""
    if state.get_phase(key) != "estimate" or (plan := state.get_stored_plan(key)) is None:
        return None
    estimate = state.active_estimates[key]
    tally, precision = state.get_packed_totals(key).tally, estimate.precision
    kept_shots = tally.shot_count - tally.discards
    if estimate.is_conditional and not (
        estimate.runs_key or needs_estimate(tally.errors, kept_shots, precision)
    ):
        return PublishEstimate(key, precision, "", SKIPPED, None, 0, 0, "{}")
    prediction = _get_prediction(plan, state.get_spec(key))
    inputs = EstimateInputs(
        precision=precision,
        errors=tally.errors,
        kept_shots=kept_shots,
        predicted_error_rate=prediction,
        min_run_count=estimate.run_count,
    )
    runs_key = estimate.runs_key or format_runs_key(key, plan)
    runs = state.get_estimate_runs(runs_key)
    prefix = [runs[index] for index in itertools.takewhile(runs.__contains__, itertools.count())]
    _, target_run_count, document = decide_estimate(prefix, inputs)
    judgement = document["state"], document["reason"], document["run_count"], target_run_count
    if judgement == (
        estimate.state,
        estimate.reason,
        estimate.run_count,
        estimate.target_run_count,
    ):
        return None
    return PublishEstimate(
        key, precision, runs_key, *judgement, msgspec.json.encode(document).decode()
    )


def build_judgement(
    state: LedgerState, key: ConfigurationKey
) -> PublishEstimate | EndEstimate | None:
    """Return an estimate's next entry. An error fails this estimate, and not each leader."""
    try:
        return build_publication(state, key)
    except (UnavailableError, *AGENT_ERRORS):
        raise
    except Exception as error:
        _logger.exception("cannot judge an estimate", extra={"configuration": key})
        reason = f"cannot judge the runs: {type(error).__name__}: {error}"
        return EndEstimate(key, "failed", reason, request_id=secrets.token_hex(16))


class EstimatePublisher:
    """Every host has one. It appends only while the host leads."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._stale_keys: OrderedDict[str, set[ConfigurationKey]] = OrderedDict()
        """By sweep ID. The sweeps take turns, so that a large request delays no other one."""
        self._changed = asyncio.Event()
        host.subscribe(self._handle_ledger_change)

    async def serve(self) -> None:
        """Publish every estimate that has changed, until cancelled."""
        while True:
            await self._changed.wait()
            self._changed.clear()
            while keys := list(itertools.islice(self._pop_stale_keys(), _GROUP_SIZE)):
                await asyncio.gather(*map(self._publish_estimate, keys))

    def _pop_stale_keys(self) -> Iterator[ConfigurationKey]:
        while self._stale_keys:
            sweep_id, keys = self._stale_keys.popitem(last=False)
            key = keys.pop()
            if keys:
                self._stale_keys[sweep_id] = keys
            yield key

    def _handle_ledger_change(self, keys: set[ConfigurationKey] | None) -> None:
        active_keys = self._host.state.active_estimates.keys()
        if self._host.is_leader and active_keys:
            for key in active_keys if keys is None else active_keys & keys:
                self._stale_keys.setdefault(key.sweep_id, set()).add(key)
            self._changed.set()

    async def _publish_estimate(self, key: ConfigurationKey) -> None:
        try:
            if self._host.is_leader and (entry := build_judgement(self._host.state, key)):
                await self._host.append(entry)
        except (UnavailableError, *AGENT_ERRORS):
            await asyncio.sleep(_RETRY_DELAY_S)
            self._handle_ledger_change({key})
