"""Times one tile of the links of reference configurations, alone and on a shared timeline.

The members of a group have one plan, and differ in the sixth digit of their fidelity.
"""

import argparse
import statistics
import time
from typing import Any

from qpunet.simulation.compiler.lowering.sampling_files import lower_sampling_files
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.compiler.serialized_plans import serialize_plan
from qpunet.simulation.engine.links import GROUPS_PER_TILE, LinkMember, LinkProgram, LinkRun
from qpunet.simulation.engine.streams import TILE_SHOTS
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.spec.configuration import Configuration
from qpunet.support.arrays import unpack_arrays

_CASES: dict[str, dict[str, Any]] = {
    "baseline": {},
    "prefetch": {},
    "grid": {"topology": "grid"},
    "64-bit": {"success_probability": 1e-4},
}


def build_configuration(
    index: int, topology: str = "all_to_all", success_probability: float = 0.05
) -> Configuration:
    """Return member `index`. Coherence times grow with the time of a pair."""
    circuit = {"generator": "surface_code:rotated_memory_z", "distance": 31, "rounds": 54}
    t2 = 60 * 0.05 / success_probability
    link = {"success_probability": success_probability, "memory_t2": t2}
    return Configuration.model_validate(
        {
            "circuit": circuit | {"noise": 0.001},
            "network": {"qpu_count": 52, "topology": topology},
            "link": link | {"fidelity": 0.97 + 1e-6 * index},
            "qpu": {"t2": t2},
            "plan": {"partition": "graph", "remote_gate": "gate", "packing": "none"},
        }
    )


def create_members(case: str, count: int) -> list[LinkMember]:
    configurations = [build_configuration(index, **_CASES[case]) for index in range(count)]
    routing = compile_configuration(configurations[0], None).plan.routing
    plan, members = serialize_plan(routing, ScheduleOptions(None if case == "prefetch" else 0)), []
    for configuration in configurations:
        compiled = compile_configuration(configuration, None, serialized_plan=plan)
        link_file = lower_sampling_files(compiled.plan.evaluation).contents[0]
        program = LinkProgram(unpack_arrays(bytearray(link_file)))
        members.append(LinkMember(program, compiled.stream_key))
    return members


def time_tile(members: list[LinkMember]) -> float:
    """Return the CPU microseconds per shot for all `members`."""
    start_s, run = time.thread_time(), LinkRun(members, 0, TILE_SHOTS)
    while not run.is_finished:
        run.advance(GROUPS_PER_TILE)
    for member in members:
        member.take_output()
    return 1e6 * (time.thread_time() - start_s) / TILE_SHOTS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=list(_CASES), default=list(_CASES))
    parser.add_argument("--members", type=int, default=10)
    parser.add_argument("--repeats", type=int, default=7)
    options = parser.parse_args()
    print("case, members: best, median and worst us per shot and member")
    for case in options.cases:
        members = create_members(case, options.members)
        groups = (members[:1], members)
        time_tile(members)  # It may compile a kernel.
        rows = [[time_tile(group) / len(group) for group in groups] for _ in range(options.repeats)]
        for group, times in zip(groups, zip(*rows, strict=True), strict=True):
            figures = (f"{select(times):.1f}" for select in (min, statistics.median, max))
            print(f"{case}, {len(group)}:", ", ".join(figures), flush=True)


if __name__ == "__main__":
    main()
