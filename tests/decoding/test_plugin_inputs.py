"""Which of a plug-in's outside files its decoder model records."""

import subprocess
import sys

import pytest

from tests.support.plugin_packages import install_distribution

PLUGIN_SOURCE = """
class Decoder:
    def {method}(self, **arguments):
        open({path!r}).read()
        return self

    def __getattr__(self, name):
        def call(**arguments):
            if {method!r} == "decode_via_files":
                raise NotImplementedError
            return self
        return call
"""
SCRIPT = """
from qpunet.simulation.decoding.bundles import encode_text
from qpunet.simulation.decoding.plugin_tracing import add_plugin_inputs
from qpunet.spec.plugin_inputs import PluginInputs
from qpunet.support.arrays import unpack_arrays

model = {"decoder": encode_text("plugin:mine"), "error_model": encode_text("error(0.1) D0 L0")}
content = add_plugin_inputs(model)
print(*PluginInputs.from_model(unpack_arrays(bytearray(content)) if content else model).files)
"""
UNTRACED = pytest.mark.xfail(raises=AssertionError, reason="a compilation decodes no shot")


@pytest.mark.parametrize(
    "method",
    [
        "compile_decoder_for_dem",
        "decode_via_files",
        pytest.param("decode_shots_bit_packed", marks=UNTRACED),
    ],
)
def test_a_file_that_a_plugin_reads_is_recorded(tmp_path, monkeypatch, method):
    (path := tmp_path / "table.txt").write_text("1")
    files = {"mine.py": PLUGIN_SOURCE.format(method=method, path=str(path))}
    install_distribution(tmp_path / "packages", "mine", files, target="mine:Decoder")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "packages"), prepend=":")
    assert str(path) in subprocess.check_output([sys.executable, "-c", SCRIPT], text=True).split()
