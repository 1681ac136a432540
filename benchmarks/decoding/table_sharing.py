"""Times decoders that all read one configuration's tables, against ones that each read a copy.

    python -m benchmarks.decoding.table_sharing --processes 32

The shots are the same, so the difference is the cost of misses in the shared cache.
"""

import argparse
import multiprocessing
import shutil
import tempfile
import time
from pathlib import Path

import numpy as np

from qpunet import Sweep
from qpunet.compute.worker.subprocess_operations import run_task
from qpunet.compute.worker.subprocess_tasks import CompileTask
from qpunet.simulation.decoding.tally import Tallier
from qpunet.simulation.engine.local import run_batch
from qpunet.support.arrays import map_arrays

_SHOT_COUNT = 4096
_REPEAT_COUNT = 4


def time_decoder(directory: Path, name: str, barrier: object, results: object) -> None:
    tallier = Tallier(map_arrays(directory / "readout.bin"), map_arrays(directory / name))
    records = np.load(directory / "records.npy")
    tallier.tally(records, _SHOT_COUNT)
    barrier.wait()
    start_s = time.process_time()
    for _ in range(_REPEAT_COUNT):
        tallier.tally(records, _SHOT_COUNT)
    results.put((time.process_time() - start_s) / _SHOT_COUNT / _REPEAT_COUNT * 1e6)


def time_decoders(directory: Path, names: list[str]) -> float:
    """Return the mean microseconds a shot of one process for each of the table files `names`."""
    context = multiprocessing.get_context("fork")
    barrier, results = context.Barrier(len(names)), context.SimpleQueue()
    for name in names:
        context.Process(target=time_decoder, args=(directory, name, barrier, results)).start()
    return float(np.mean([results.get() for _ in names]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, default=multiprocessing.cpu_count())
    parser.add_argument("--indices", type=int, nargs="+", default=[60, 72])
    options = parser.parse_args()
    sweep = Sweep.from_file(Path(__file__).parents[2] / "examples" / "reference_sweep.toml")
    for index in options.indices:
        with tempfile.TemporaryDirectory() as path:
            directory, settings = Path(path), sweep.configurations[index].model_dump_json()
            run_task(CompileTask(settings, None, path, path, extra_files=("decoder_model",)))
            np.save(directory / "records.npy", run_batch(directory, 1, _SHOT_COUNT)[0])
            copies = [f"copy-{number}.bin" for number in range(options.processes)]
            for name in copies:
                shutil.copyfile(directory / "decoder.bin", directory / name)
            cases = {"alone": copies[:1], "shared": copies[:1] * len(copies), "copies": copies}
            for _ in range(2):
                times = (f"{n} {time_decoders(directory, c):.1f} us" for n, c in cases.items())
                print(f"configuration {index}:", ", ".join(times), flush=True)


if __name__ == "__main__":
    main()
