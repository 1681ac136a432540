"""Decoder plug-ins, most of which misbehave, and their installation for child processes."""

import errno
import os
import signal
import time

import numpy as np
import sinter

_ENTRY_POINTS = {
    "locating": "LocatingDecoder",
    "aborting": "AbortingDecoder",
    "killed": "KilledDecoder",
    "raising": "RaisingDecoder",
    "allocating": "AllocatingDecoder",
    "opening": "OpeningDecoder",
    "filling": "FillingDecoder",
    "growing": "GrowingDecoder",
    "terminated": "TerminatedDecoder",
    "sleeping": "SleepingDecoder",
    "spinning": "SpinningDecoder",
    "looping": "LoopingDecoder",
    "hanging": "HangingDecoder",
}


def install_plugins(directory, monkeypatch):
    """Make `plugin:NAME` available to this process and to those that it starts."""
    metadata = directory / "qpunet_test_plugins-1.dist-info"
    metadata.mkdir(parents=True)
    (metadata / "METADATA").write_text("Name: qpunet-test-plugins\nVersion: 1\n")
    lines = [f"{name} = {__name__}:{value}" for name, value in _ENTRY_POINTS.items()]
    (metadata / "entry_points.txt").write_text("\n".join(["[qpunet.decoders]", *lines]))
    monkeypatch.syspath_prepend(directory)
    repository = __file__.rsplit(os.sep, 3)[0]
    monkeypatch.setenv(
        "PYTHONPATH", os.pathsep.join([str(directory), repository]), prepend=os.pathsep
    )


class _NoFlipDecoder(sinter.Decoder, sinter.CompiledDecoder):
    def compile_decoder_for_dem(self, *, dem):
        return self

    def decode_shots_bit_packed(self, *, bit_packed_detection_event_data):
        self.process_shots(len(bit_packed_detection_event_data))
        return np.zeros((len(bit_packed_detection_event_data), 1), np.uint8)


class LocatingDecoder(sinter.Decoder):
    """PyMatching, for a model in which every detector has coordinates."""

    def compile_decoder_for_dem(self, *, dem):
        assert all(dem.get_detector_coordinates().values())
        return sinter.BUILT_IN_DECODERS["pymatching"].compile_decoder_for_dem(dem=dem)


class AbortingDecoder(_NoFlipDecoder):
    def process_shots(self, shot_count):
        os._exit(7)


class KilledDecoder(_NoFlipDecoder):
    def process_shots(self, shot_count):
        os.kill(os.getpid(), signal.SIGUSR1)


class TerminatedDecoder(_NoFlipDecoder):
    """Stands for an operator who kills each busy decoder node."""

    def process_shots(self, shot_count):
        os.kill(os.getpid(), signal.SIGKILL)


class RaisingDecoder(_NoFlipDecoder):
    def process_shots(self, shot_count):
        raise ArithmeticError("no correction exists")


class AllocatingDecoder(_NoFlipDecoder):
    def process_shots(self, shot_count):
        np.empty(1 << 32, np.uint8)


class OpeningDecoder(_NoFlipDecoder):
    def process_shots(self, shot_count):
        os.open("/nonexistent/table.bin", os.O_RDONLY)


class FillingDecoder(_NoFlipDecoder):
    def process_shots(self, shot_count):
        raise RuntimeError("cannot write") from OSError(errno.ENOSPC, "the disk is full")


class GrowingDecoder(_NoFlipDecoder):
    """Stands for an out-of-memory killer that ends each decoder node at one size."""

    def process_shots(self, shot_count):
        self.table = np.ones(300 << 20, np.uint8)
        os.kill(os.getpid(), signal.SIGKILL)


class SleepingDecoder(_NoFlipDecoder):
    """Waits 3 s for its first shot and 20 ms for each other one, without using a CPU."""

    has_started = False

    def process_shots(self, shot_count):
        time.sleep(0.02 * shot_count if self.has_started else 3)
        self.has_started = True


class SpinningDecoder(_NoFlipDecoder):
    """Uses 5 ms of CPU time a shot."""

    def process_shots(self, shot_count):
        end_s = time.process_time() + 0.005 * shot_count
        while time.process_time() < end_s:
            pass


class LoopingDecoder(_NoFlipDecoder):
    def process_shots(self, shot_count):
        while True:
            pass


class HangingDecoder(_NoFlipDecoder):
    def process_shots(self, shot_count):
        while True:
            time.sleep(1)
