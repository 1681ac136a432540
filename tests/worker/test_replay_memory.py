"""A replay holds the frames and samples of only a range of shots."""

import json
import shutil
import tracemalloc

import pytest

from qpunet.compute.worker import subprocess_operations
from qpunet.compute.worker.subprocess_operations import run_task
from qpunet.compute.worker.subprocess_tasks import CompileTask, SampleTask
from qpunet.simulation.decoding.readout import SAMPLE_KINDS, extract_samples
from qpunet.simulation.engine.local import run_batch
from qpunet.simulation.engine.streams import TILE_SHOTS, derive_batch_key
from qpunet.spec.batches import combine_digests
from qpunet.spec.configuration import hash_circuit_text
from qpunet.support.arrays import map_arrays


def compile_programs(directory, noise):
    """Return the stream key."""
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 5, "noise": noise}
    settings = {"circuit": circuit, "network": {"qpu_count": 3}, "link": {"fidelity": 1 - noise}}
    task = CompileTask(
        json.dumps(settings), None, str(directory), str(directory), None, ("reference_sample",)
    )
    return run_task(task).stream_key


def replay_batch(directory, stream_key, batch_index, shot_count, kind):
    """Write the shots to `samples.b8` in `directory`."""
    output_path = str(directory / "samples.b8")
    return run_task(
        SampleTask(str(directory), stream_key, batch_index, shot_count, kind, output_path)
    )


@pytest.mark.parametrize("noise", [0.001, 0.3])
def test_a_replay_in_ranges_has_the_bits_of_the_whole_batch(tmp_path, monkeypatch, noise):
    monkeypatch.setattr(subprocess_operations, "_REPLAY_RANGE_BYTES", 1)
    stream_key, readout = compile_programs(tmp_path, noise), map_arrays(tmp_path / "readout.bin")
    reference = map_arrays(tmp_path / "reference.bin")["sample"]
    for shot_count in (1, 2 * TILE_SHOTS, 3 * TILE_SHOTS + 777):
        records, qpu_records, _ = run_batch(tmp_path, derive_batch_key(stream_key, 2), shot_count)
        for kind in SAMPLE_KINDS:
            samples = replay_batch(tmp_path, stream_key, 2, shot_count, kind)
            assert samples.shot_digest == combine_digests(x.digest for x in qpu_records)
            expected = extract_samples(readout, records, shot_count, kind, reference)
            assert (tmp_path / "samples.b8").read_bytes() == expected.tobytes()


def test_the_memory_of_a_replay_does_not_grow_with_its_frames(tmp_path):
    stream_key, peak_bytes = compile_programs(tmp_path, 0.001), []
    replay_batch(tmp_path, stream_key, 0, 1, "observables")  # Loads the kernels.
    for shot_count in (1 << 19, 1 << 21):
        tracemalloc.start()
        try:
            replay_batch(tmp_path, stream_key, 0, shot_count, "observables")
            peak_bytes.append(tracemalloc.get_traced_memory()[1])
        finally:
            tracemalloc.stop()
    assert peak_bytes[1] < 1.5 * peak_bytes[0]


def test_a_replay_needs_less_memory_than_its_measurements(tmp_path, monkeypatch):
    monkeypatch.setattr(subprocess_operations, "_REPLAY_RANGE_BYTES", 1)
    stream_key, shot_count = compile_programs(tmp_path, 0.001), 1 << 19
    replay_batch(tmp_path, stream_key, 0, 1, "measurements")  # Loads the kernels.
    tracemalloc.start()
    try:
        samples = replay_batch(tmp_path, stream_key, 0, shot_count, "measurements")
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < shot_count * samples.bit_count / 8


def test_a_range_is_short_if_samples_are_larger_than_frames(tmp_path, monkeypatch):
    monkeypatch.setattr(subprocess_operations, "_REPLAY_RANGE_BYTES", 1 << 20)
    text, shot_count = "X_ERROR(0.5) 0\nCX 0 1\nM 0 1\n" + "DETECTOR rec[-1]\n" * 2048, 1 << 18
    circuit = {"digest": hash_circuit_text(text), "name": "detectors"}
    settings = json.dumps({"circuit": circuit, "network": {"qpu_count": 2, "data_qubits": 1}})
    task = CompileTask(settings, text.encode(), str(tmp_path), str(tmp_path), None, ())
    stream_key = run_task(task).stream_key
    replay_batch(tmp_path, stream_key, 0, 1, "detectors")  # Loads the kernels.
    tracemalloc.start()
    try:
        replay_batch(tmp_path, stream_key, 0, shot_count, "detectors")
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < (tmp_path / "samples.b8").stat().st_size / 4


def test_a_replay_leaves_half_of_the_free_space(tmp_path, monkeypatch):
    stream_key, usage = compile_programs(tmp_path, 0.001), shutil.disk_usage(tmp_path)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=2000))
    replay_batch(tmp_path, stream_key, 0, 1000, "observables")
    with pytest.raises(OSError, match="1,001 bytes of samples exceed half of the 2,000 free bytes"):
        replay_batch(tmp_path, stream_key, 0, 1001, "observables")
