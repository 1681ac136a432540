"""Decides whether a stored sweep still answers a repeated submission."""

import asyncio

from qpunet.ledger.model import ConfigurationKey, StoredSweep
from qpunet.ledger.state import LedgerState
from qpunet.ledger.upgrades import has_other_engine
from qpunet.scheduler.traits import get_decoder_name
from qpunet.server.cooperation import iterate_cooperatively
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.optional_decoders import PLUGIN_PREFIX, get_decoder_versions, is_optional_decoder
from qpunet.spec.states import ACTIVE_STATES

_MISSING_DECODER = "is not installed"
"""Part of the reason of the only refusal that depends on the machines, in every release."""


async def is_outdated(state: LedgerState, sweep: StoredSweep) -> bool:
    """Return whether the installed engine and decoders may give other results than `sweep` has.

    A plug-in's dependencies and data may change unnoticed, so only an unfinished sweep is current.
    """
    versions: set[tuple[str, str]] = set()
    is_finished, is_installation_dependent = not sweep.is_sampling, False
    async for index in iterate_cooperatively(range(sweep.configuration_count)):
        key = ConfigurationKey(sweep.sweep_id, index)
        if has_other_engine(state, key, ENGINE_VERSION):
            return True
        spec = state.get_spec(key)
        if spec.estimate_precision and (estimate := state.get_estimate(key)):
            is_finished &= estimate.state not in ACTIVE_STATES
        if is_optional_decoder(name := get_decoder_name(spec.configuration_json)):
            status, plan = state.get_status(key), state.get_plan(key)
            is_missing = _MISSING_DECODER in ((status and status.reason) or "")
            is_installation_dependent |= is_missing or name.startswith(PLUGIN_PREFIX)
            if plan and plan.decoder_version:
                versions.add((name, plan.decoder_version))
    if is_finished and is_installation_dependent:
        return True
    installed = await asyncio.to_thread(get_decoder_versions) if versions else {}
    # This host cannot know the version of a decoder that only workers have.
    return any(
        installed[name] != version if name in installed else is_finished
        for name, version in versions
    )
