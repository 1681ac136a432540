"""A plug-in with `decode_via_files` gets whole files, or the batch gets an `OSError`."""

import errno
import resource
import signal

import numpy as np
import pytest
import stim

from qpunet.simulation.decoding.plugins import _decode_via_files


class UnreachedDecoder:
    def decode_via_files(self, **arguments):
        raise AssertionError("the plug-in has got a truncated file")


@pytest.mark.parametrize(("error_count", "shot_count"), [(100, 1), (1, 1000)])
def test_a_failed_write_reaches_no_plugin(error_count, shot_count):
    model = stim.DetectorErrorModel("error(0.125) D0 L0\n" * error_count)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    handler = signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (500, limits[1]))
    try:
        with pytest.raises(OSError) as error:
            _decode_via_files(UnreachedDecoder(), model, np.zeros((shot_count, 1), np.uint8))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)
    assert error.value.errno == errno.EFBIG
