"""Times the error model beside Stim's, and readout, on distributed surface-code memories.

Readout is a decoder node's tally without the time inside the matcher, which `decoder.py` measures.
"""

import argparse
import cProfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import stim

from benchmarks.support.comparison import print_table
from qpunet.compute.nodes.decoder_task import RecordSlice
from qpunet.compute.nodes.messages import ShotRange
from qpunet.simulation.decoding.matching import Matcher
from qpunet.simulation.decoding.models import add_lookup_tables, build_decoder_model
from qpunet.simulation.decoding.packed_rows import convert_to_blocks
from qpunet.simulation.decoding.tally import Tallier
from qpunet.simulation.engine.local import run_batch
from qpunet.simulation.pipeline.compilation import CompiledConfiguration, compile_configuration
from qpunet.spec.configuration import Configuration
from qpunet.support.arrays import Array, map_arrays

CASES = {3: (3, 2, 1 << 20), 5: (5, 4, 1 << 17), 11: (11, 6, 1 << 13), 31: (54, 48, 512)}
"""By distance: rounds, QPUs, and about as many shots as a decoder node takes in one step."""


def compile_memory(distance: int) -> CompiledConfiguration:
    rounds, qpu_count, _ = CASES[distance]
    generator = "surface_code:rotated_memory_x"
    values = {
        "circuit": {"generator": generator, "distance": distance, "rounds": rounds, "noise": 0.001},
        "network": {"qpu_count": qpu_count},
        "qpu": {"t2": "60 s"},
        "plan": {"partition": "graph", "remote_gate": "gate", "packing": "none"},
    }
    return compile_configuration(Configuration.model_validate(values), None)


def measure_seconds(function: Callable[[], object]) -> float:
    start_s = time.perf_counter()
    function()
    return time.perf_counter() - start_s


def measure_readout_seconds(tallier: Tallier, records: Array, shot_count: int) -> float:
    profile, record_slice = cProfile.Profile(), RecordSlice(ShotRange(0, shot_count))
    record_slice.add_records(0, convert_to_blocks(records, shot_count))

    def tally_slice() -> None:
        while record_slice.next_shot < shot_count:
            record_slice.tally_shots(tallier, shot_count)

    total_s = measure_seconds(lambda: profile.runcall(tally_slice))
    code = Matcher.decode_syndromes.__code__
    return total_s - sum(entry.totaltime for entry in profile.getstats() if entry.code is code)


def measure_case(distance: int, repeat_count: int, directory: Path) -> list[str]:
    """Return the range of each time. Every repeat gets new shots, and the first only warms up."""
    compiled, shot_count = compile_memory(distance), CASES[distance][2]
    circuit, export = compiled.plan.evaluation.distributed.circuit, stim.Circuit(compiled.export())
    compiled.write_programs(directory)
    tallier = Tallier(
        map_arrays(directory / "readout.bin"),
        add_lookup_tables(build_decoder_model("matching", circuit)),
    )
    repeats = [
        (
            1e3 * measure_seconds(lambda: build_decoder_model("pymatching", circuit)),
            1e3
            * measure_seconds(
                lambda: export.detector_error_model(
                    decompose_errors=True, approximate_disjoint_errors=True
                )
            ),
            1e9
            * measure_readout_seconds(tallier, run_batch(directory, key, shot_count)[0], shot_count)
            / shot_count,
        )
        for key in range(repeat_count + 1)
    ]
    return [f"{min(times):,.1f} to {max(times):,.1f}" for times in zip(*repeats[1:], strict=True)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--distances", nargs="+", type=int, choices=CASES, default=list(CASES))
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        rows = [
            [
                str(distance),
                *measure_case(distance, options.repeats, Path(directory, str(distance))),
            ]
            for distance in options.distances
        ]
    columns = ["distance", "matching graph, ms", "Stim's error model, ms", "readout, ns a shot"]
    print_table("One core", columns, rows)


if __name__ == "__main__":
    main()
