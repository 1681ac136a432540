"""A decoder model travels only if other machines cannot build it, and only after its audit."""

import json
from unittest.mock import AsyncMock

import pytest
import zstandard
from msgspec.structs import replace

from qpunet.control.scheduler import session_lease
from qpunet.control.scheduler.committer import Committer
from qpunet.control.scheduler.lease_builder import build_programs
from qpunet.control.scheduler.protocol import Release, ResultsHeld
from qpunet.support.errors import UnavailableError
from qpunet.support.leases.orders import UploadModel
from qpunet.support.leases.reports import LeaseEnded, MemberFailed, PlanFound
from tests.support.gateways import open_gateway
from tests.support.ledger_cluster import run_async, wait_until
from tests.support.ledger_entries import create_plan, create_sweep, get_key


@pytest.fixture
def key(ledger, monkeypatch):
    for name in ("check_plan", "check_worker_plan"):
        monkeypatch.setattr(session_lease, name, lambda *_: None)
    ledger.apply(sweep := create_sweep("sweep"))
    return get_key(sweep)


async def release_plan(host, ledger, key, decoder):
    """Return the plan's lease once its audit has passed."""
    host.gateway.host.append = AsyncMock(side_effect=ledger.apply)
    host.gateway.host.put_compressed_blob = AsyncMock()
    host.gateway.committer = Committer(host.gateway.host)
    order = await host.start_lease(key, kind="plan", indices=())
    plan = create_plan(
        key, decoder=b"model", serialized_plan=b"2" + zstandard.compress(b"plan")
    ).plan
    plan = replace(plan, summary_json=json.dumps({"decoder": decoder}))
    host.session.send_reports([PlanFound(order.lease_id, plan), LeaseEnded(order.lease_id)])
    [event] = await wait_until(lambda: host.take_events(ResultsHeld))
    with pytest.raises(UnavailableError, match="accepts no file"):
        await host.session.store_file(order.lease_id, plan.decoder_digest, b"model")
    host.send_grant(releases=[Release(event.hold_id)])
    return order


@run_async
async def test_a_portable_model_is_never_stored(ledger, key):
    async with open_gateway(ledger) as host:
        await release_plan(host, ledger, key, "matching")
        await wait_until(lambda: not host.session.leases)
    assert not build_programs(ledger.state, key).has_decoder_file
    assert not ledger.state.blob_references.rows


@pytest.mark.parametrize("model", [b"model", b""])
@run_async
async def test_another_model_is_uploaded_after_the_audit(ledger, key, model):
    async with open_gateway(ledger) as host:
        await release_plan(host, ledger, key, "chromobius")
        [order] = await host.session.receive_orders()
        assert isinstance(order, UploadModel) and ledger.state.get_plan(key) is None
        await host.session.store_file(order.lease_id, order.digest, model)
        await wait_until(lambda: not host.session.leases)
        causes = [failure.cause for failure in host.take_events(MemberFailed)]
    assert causes == ([] if model else ["transient"])
    assert list(ledger.state.blob_references.rows) == [order.digest] * bool(model)
