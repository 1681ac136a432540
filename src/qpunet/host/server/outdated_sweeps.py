"""Decides whether a stored sweep still answers a repeated submission."""

import asyncio

from qpunet.control.ledger.model import ConfigurationKey, StoredSweep
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.upgrades import has_other_engine
from qpunet.control.scheduler.traits import get_decoder_name
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.optional_decoders import PLUGIN_PREFIX, get_decoder_versions, is_optional_decoder
from qpunet.spec.states import ACTIVE_STATES


async def is_outdated(state: LedgerState, sweep: StoredSweep) -> bool:
    """Return whether the installed engine and decoders may give other results than `sweep` has.

    A plug-in's dependencies and data may change unnoticed, so only an unfinished sweep is current.
    A disputed result answers nothing, and a successor answers for the work that it runs again.
    """
    if sweep.disputed_count or not all(map(state.get_sweep, sweep.successor_ids)):
        return True
    successors = [state.sweeps[successor_id] for successor_id in sweep.successor_ids]
    for successor in successors:
        if await is_outdated(state, successor):
            return True
    versions: set[tuple[str, str]] = set()
    is_finished, is_installation_dependent = (
        not any(other.is_sampling for other in (sweep, *successors)),
        False,
    )
    async for index in iterate_cooperatively(range(sweep.configuration_count)):
        key = ConfigurationKey(sweep.sweep_id, index)
        status, estimate = state.get_existing_status(key), state.get_estimate(key)
        if status.successor:
            continue
        if has_other_engine(state, key, ENGINE_VERSION) or (estimate and estimate.dispute):
            return True
        spec = state.get_spec(key)
        if spec.estimate_precision and estimate:
            is_finished &= estimate.state not in ACTIVE_STATES
        if is_optional_decoder(name := get_decoder_name(spec.configuration_json)):
            plan = state.get_stored_plan(key)
            may_be_missing = plan is None and status.state in ("refused", "failed")
            is_installation_dependent |= may_be_missing or name.startswith(PLUGIN_PREFIX)
            # A running plan is superseded once no machine has its version.
            if plan and plan.decoder_version and not status.is_active:
                versions.add((name, plan.decoder_version))
    if is_finished and is_installation_dependent:
        return True
    installed = await asyncio.to_thread(get_decoder_versions) if versions else {}
    # This host cannot know the version of a decoder that only workers have.
    return any(
        installed[name] != version if name in installed else is_finished
        for name, version in versions
    )
