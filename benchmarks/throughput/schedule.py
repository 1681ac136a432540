"""Prints the duration of a shot and the link nodes' CPU time, for several cuts of a surface code.

It uses nothing that engine version 1 lacks, unless `--borrow-depths` is given.
"""

import argparse
import itertools
import tempfile
import time
from pathlib import Path
from typing import Any

from qpunet.simulation.engine.links import LinkProgram
from qpunet.simulation.engine.streams import TILE_SHOTS
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.spec.configuration import Configuration
from qpunet.support.arrays import map_arrays

BASELINE_PLAN = {"partition": "graph", "remote_gate": "gate", "packing": "none"}
CASES: dict[str, tuple[int, int, dict[str, Any], dict[str, Any]]] = {
    "48": (31, 54, {"qpu_count": 48}, {}),
    "64": (31, 54, {"qpu_count": 64}, {}),
    "d3": (3, 3, {"qpu_count": 2}, {}),
    "d11": (11, 11, {"qpu_count": 6}, {}),
    "grid": (15, 15, {"qpu_count": 16, "topology": "grid"}, {}),
    "line": (15, 15, {"qpu_count": 16, "topology": "line"}, {}),
    "purified": (15, 15, {"qpu_count": 16}, {"purification_rounds": 1}),
    "10x": (99, 54, {"qpu_count": 490}, {}),
}
"""The distance, the rounds, and the tables `network` and `link`."""
_PAIRS_PER_RUN = 1 << 23


def time_links(program: LinkProgram, repeat_count: int) -> list[float]:
    """Return the CPU microseconds per shot of each run."""
    shot_count = (_PAIRS_PER_RUN // (TILE_SHOTS * len(program.timeline.requests)) + 1) * TILE_SHOTS
    program.simulate(0, 0, 64)
    times = []
    for key in range(repeat_count):
        start_s = time.process_time()
        program.simulate(key, 0, shot_count)
        times.append(1e6 * (time.process_time() - start_s) / shot_count)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES)[:-1])
    parser.add_argument("--borrow-depths", nargs="+", type=int, default=[None])
    parser.add_argument("--default-plan", action="store_true", help="instead of the baseline plan")
    parser.add_argument("--t2", type=float, default=60, help="seconds")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for case, depth in itertools.product(options.cases, options.borrow_depths):
        distance, rounds, network, link = CASES[case]
        circuit = {"generator": "surface_code:rotated_memory_x", "noise": 0.001}
        settings = {
            "circuit": circuit | {"distance": distance, "rounds": rounds},
            "network": network,
            "link": link if depth is None else link | {"borrow_depth": depth},
            "qpu": {"t2": options.t2},
            "plan": {} if options.default_plan else BASELINE_PLAN,
        }
        compiled = compile_configuration(Configuration.model_validate(settings), None)
        evaluation = compiled.plan.evaluation
        with tempfile.TemporaryDirectory() as directory:
            compiled.write_programs(Path(directory))
            program = LinkProgram(map_arrays(Path(directory, "link.bin")))
        times = time_links(program, options.repeats)
        print(
            f"{case} {settings['link']}: {evaluation.pilot.ebits_per_shot:,.0f} ebits, "
            f"{evaluation.pilot.mean_duration_s:.3g} s, "
            f"links {', '.join(f'{value:.4g}' for value in times)} us",
            flush=True,
        )


if __name__ == "__main__":
    main()
