"""Runs one sweep of 300 reference configurations on an empty cluster, on a virtual clock.

The costs, their spread and the timelines imitate the run in journal/where-the-time-goes.md.

    python -m benchmarks.cluster.virtual_sweep --workers 125 --seed 0
"""

import argparse
import asyncio
import random
import time

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.cluster.many_workers import add_simulation_arguments
from benchmarks.cluster.simulated_cores import KINDS
from benchmarks.cluster.simulated_executor import Costs, SimulatedExecutor, Simulation
from benchmarks.cluster.user_traffic import SWEEP_SIZE, create_sweep
from benchmarks.cluster.virtual_cluster import VirtualHost, run_on_virtual_clock
from qpunet.control.ledger.entries import SubmitSweep
from qpunet.control.ledger.model import ConfigurationSpec
from qpunet.control.scheduler.dispatcher import Dispatcher
from qpunet.control.scheduler.gateway import Gateway
from qpunet.spec.plans import Plan
from qpunet.spec.search_keys import compute_search_key

_MEMBER_LINK_SECONDS = 17.5e-6
REAL_COSTS = Costs(shot=131.5e-6, timeline=195e-6, search=16.0, plan=5.8, rebuild=3.5, policy=1.5)
_COST_FACTORS = {0.95: 1.58, 0.96: 1.2, 0.97: 0.94, 0.98: 0.73, 0.99: 0.55}
_TARGET_BATCH_COUNT, _HOST_COUNT, _HOST_SLOT_COUNT = 10, 3, 3
_STEP_S, _PERIOD_STEP_COUNT = 0.25, 40


class SweepSimulation(Simulation):
    """Costs depend on the family and the fidelity. A third of the families have two timelines."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._cost_factors: dict[str, float] = {}

    def get_compile_costs(self, configuration_json: str) -> Costs:
        generator = random.Random(compute_search_key(msgspec.json.decode(configuration_json)))
        factor = generator.triangular(0.55, 1.8, 0.65)  # Costly shots have slow searches too.
        return self.costs._replace(search=factor * self.costs.search)

    def create_plan(self, configuration_json: str) -> Plan:
        plan, settings = (
            super().create_plan(configuration_json),
            msgspec.json.decode(configuration_json),
        )
        search_key, fidelity = compute_search_key(settings), settings["link"]["fidelity"]
        generator = random.Random(search_key)
        factor = generator.uniform(0.72, 1.28) * _COST_FACTORS[fidelity]
        self._cost_factors[plan.program_digest] = factor
        is_separate = generator.random() < 1 / 3 and fidelity == max(_COST_FACTORS)
        return replace(plan, timeline_digest=f"{search_key:.30}{is_separate:d}")

    def get_shot_seconds(self, plan: Plan, member_count: int) -> tuple[float, float]:
        factor = self._cost_factors[plan.program_digest]
        return self.costs.timeline / member_count + _MEMBER_LINK_SECONDS, self.costs.shot * factor


async def run_sweep(ledger, sample, options):
    host, totals = VirtualHost(ledger), [0.0] * len(KINDS)
    dispatcher, gateway = Dispatcher(host), Gateway(host)
    simulation = SweepSimulation(
        sample.plan, sample.model, sample.result, options.cores, sample.costs, _TARGET_BATCH_COUNT
    )
    tasks = [asyncio.create_task(x.serve()) for x in (dispatcher, gateway)]
    await asyncio.sleep(1)
    for index in range(-_HOST_COUNT, options.workers):
        is_worker, speed = index >= 0, random.lognormvariate(0, 0.1)
        info = simulation.describe_executor(f"node{options.seed}-{index}:1")
        if not is_worker:
            info = replace(info, is_computing=False, compile_slot_count=_HOST_SLOT_COUNT)
        executor = SimulatedExecutor(simulation, totals if is_worker else None, speed=speed)
        session = gateway.open_session(info, is_worker=is_worker)
        tasks.append(asyncio.create_task(executor.serve_session(session)))
    await asyncio.sleep(5)
    configurations = create_sweep(SWEEP_SIZE).configurations
    specs = [ConfigurationSpec(x.model_dump_json(), x.shots) for x in configurations]
    await host.append(entry := SubmitSweep("user", str(options.seed), "", specs))
    started_at, rows = time.monotonic(), [[0.0] * (len(KINDS) + 1)]
    while (sweep := host.state.sweeps[entry.sweep_id]).is_active:
        assert not any(task.done() for task in tasks)
        await asyncio.sleep(_STEP_S)
        rows.append([*totals, sweep.committed_shots / sweep.requested_shots])
    assert sweep.state == "completed", sweep.state_counts
    periods = np.array(rows[::_PERIOD_STEP_COUNT] + rows[-1:])
    use = np.diff(periods[:, :-1].sum(axis=1)) / (options.workers * options.cores)
    period_s, counts = _STEP_S * _PERIOD_STEP_COUNT, host.lease_counts
    print(
        f"{time.monotonic() - started_at:.1f} s; CPU s:",
        *(f"{kind} {seconds:,.0f};" for kind, seconds in zip(KINDS, totals, strict=True)),
        f"\n  every {period_s:g} s, use: {(100 * use / period_s).round().astype(int).tolist()}%,",
        f"committed: {(100 * periods[1:, -1]).round().astype(int).tolist()}%",
        f"\n  leases: {dict(sorted(counts.items()))}",
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_simulation_arguments(parser)
    parser.add_argument("--seed", type=int, default=0, help="of the workers' speeds and names")
    parser.set_defaults(workers=125, costs=REAL_COSTS)
    options = parser.parse_args()
    random.seed(options.seed)
    run_on_virtual_clock(run_sweep, options)


if __name__ == "__main__":
    main()
