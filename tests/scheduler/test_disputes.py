"""The exclusion of a refuted worker, on a real ledger state whose host can lose its quorum."""

import asyncio

from qpunet.errors import UnavailableError
from qpunet.ledger.entries import CommitEstimateRun, CommitResults, DiscardPlan
from qpunet.scheduler.disputes import DisputeResolver
from qpunet.scheduler.estimate_publisher import build_publication
from qpunet.spec.estimates import RunResult
from tests.support.ledger_entries import create_batch


class SingleHost:
    """The first `failure_count` appends of a `DiscardPlan` raise `UnavailableError`."""

    is_leader = True

    def __init__(self, ledger, failure_count=0):
        self.state, self._ledger, self._failure_count = ledger.state, ledger, failure_count
        self.state.members["host"] = None

    def register(self, method, handler):
        self._handler = handler

    async def call(self, name, method, request, timeout_s):
        return await self._handler(request)

    async def append(self, entry):
        if isinstance(entry, DiscardPlan) and self._failure_count:
            self._failure_count -= 1
            raise UnavailableError("no quorum")
        return self._ledger.apply(entry)


def resolve_dispute(host, wrong_results, right_fingerprint, is_resolved):
    async def verify_result(key, index, fingerprint):
        return fingerprint == right_fingerprint

    resolver = DisputeResolver(host, verify_result)
    for result in wrong_results:
        resolver.record_result(result, "faulty")

    async def serve_until_resolved():
        async with asyncio.timeout(20), asyncio.TaskGroup() as tasks:
            serving = tasks.create_task(resolver.serve())
            while host.state.disputes.rows or not is_resolved():
                await asyncio.sleep(0.05)
            serving.cancel()

    asyncio.run(serve_until_resolved())
    return resolver.refusals


def test_a_worker_whose_run_a_host_refutes_is_excluded(ledger):
    key = ledger.start_configuration(estimate_precision=1.3)
    ledger.apply(CommitResults([create_batch(key, index, errors=0) for index in range(10)], []))
    ledger.apply(publication := build_publication(ledger.state, key))
    wrong, right = (
        CommitEstimateRun(key, publication.runs_key, 0, RunResult(rate, 0, 0, 1))
        for rate in (1e-6, 1e-9)
    )
    ledger.apply(CommitResults([], [wrong]))
    ledger.apply(CommitResults([right], []))
    ledger.reload()
    assert "faulty" in resolve_dispute(SingleHost(ledger), [wrong], right.result, lambda: True)


def test_a_refuted_workers_other_results_are_discarded_after_an_outage(ledger):
    key, other_key = map(ledger.start_configuration, ("first", "second"))
    wrong_batches = [create_batch(key, 0, errors=7), create_batch(other_key, 1, errors=7)]
    ledger.apply(CommitResults([], [*wrong_batches, right := create_batch(key, 0, seed=1)]))
    assert "faulty" in resolve_dispute(
        SingleHost(ledger, failure_count=3),
        wrong_batches,
        right.result.shot_digest,
        lambda: "may be wrong" in (ledger.state.get_status(other_key).reason or ""),
    )
