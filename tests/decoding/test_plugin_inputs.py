"""Which of a plug-in's outside files its decoder model records."""

import subprocess
import sys

import pytest

from tests.support.plugin_packages import install_distribution

PLUGIN_SOURCE = """
import concurrent.futures, contextlib, os, signal, sqlite3, stim, subprocess, threading, time

PATH = {path!r}

class Decoder:
    def {method}(self, **arguments):
        {statement}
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

error_model = "\\n".join(f"error(0.1) D{index} L0" for index in range(64))
model = {"decoder": encode_text("plugin:mine"), "error_model": encode_text(error_model)}
content = add_plugin_inputs(model)
print(*PluginInputs.from_model(unpack_arrays(bytearray(content)) if content else model).files)
"""
DECODE = "decode_shots_bit_packed"
UNTRACED = pytest.mark.xfail(raises=AssertionError, reason="native code raises no audit event")


def is_file_recorded(tmp_path, monkeypatch, method, statement):
    (path := tmp_path / "table.txt").write_text("")
    files = {"mine.py": PLUGIN_SOURCE.format(method=method, statement=statement, path=str(path))}
    install_distribution(tmp_path / "packages", "mine", files, target="mine:Decoder")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "packages"), prepend=":")
    return str(path) in subprocess.check_output([sys.executable, "-c", SCRIPT], text=True).split()


@pytest.mark.parametrize(
    ("method", "statement"),
    [
        ("compile_decoder_for_dem", "open(PATH)"),
        ("decode_via_files", "open(PATH)"),
        (DECODE, "open(PATH)"),
        (DECODE, "arguments['bit_packed_detection_event_data'].any() and open(PATH)"),
        (DECODE, "(x := threading.Thread(target=lambda: open(PATH))).start(); x.join()"),
        (DECODE, "open(PATH); time.sleep(1000)"),
        (DECODE, "signal.signal(signal.SIGUSR1, signal.SIG_IGN); open(PATH)"),
        (DECODE, "signal.signal(signal.SIGINT, signal.SIG_IGN); open(PATH); time.sleep(1000)"),
        (DECODE, "subprocess.run(['cat', PATH])"),
        (DECODE, "subprocess.run(['grep', '--file=' + PATH], input=b'')"),
        (DECODE, "subprocess.run(['grep', '-f' + PATH], input=b'')"),
        (DECODE, "subprocess.run(['cat', 'table.txt'], cwd=os.path.dirname(PATH))"),
        (DECODE, "subprocess.run(f'cat <{PATH} | wc', shell=True)"),
        (DECODE, "os.system(f'cat {PATH!r}')"),
        (DECODE, "sqlite3.connect(PATH)"),
        pytest.param(DECODE, "stim.Circuit.from_file(PATH)", marks=UNTRACED),
    ],
)
def test_a_file_that_a_plugin_reads_is_recorded(tmp_path, monkeypatch, method, statement):
    assert is_file_recorded(tmp_path, monkeypatch, method, statement)


@pytest.mark.parametrize(
    "statement", ["subprocess.run(['touch', PATH]); open(PATH)", "os.system(f'true 2>> {PATH}')"]
)
def test_output_of_a_subprocess_is_no_input(tmp_path, monkeypatch, statement):
    assert not is_file_recorded(tmp_path, monkeypatch, DECODE, statement)


def test_a_cache_of_syndromes_is_no_input_of_a_later_plan(tmp_path, monkeypatch):
    statement = (
        "key = arguments['bit_packed_detection_event_data'].tobytes().hex(); "
        "key in open(PATH).read() or print(key, file=open(PATH, 'a'), flush=True)"
    )
    assert not is_file_recorded(tmp_path, monkeypatch, DECODE, statement)
    output = subprocess.check_output([sys.executable, "-c", SCRIPT], text=True)
    assert str(tmp_path / "table.txt") not in output.split()


def test_crash_while_decoding_keeps_the_inputs_of_loading(tmp_path, monkeypatch):
    statement = f"open(PATH); self.{DECODE} = lambda **_: os._exit(7)"
    assert is_file_recorded(tmp_path, monkeypatch, "compile_decoder_for_dem", statement)


def test_a_file_that_a_thread_of_the_loading_reads_is_recorded(tmp_path, monkeypatch):
    statement = (
        "pool = concurrent.futures.ThreadPoolExecutor(1); pool.submit(int).result(); "
        f"self.{DECODE} = lambda **_: pool.submit(lambda: open(PATH)).result()"
    )
    assert is_file_recorded(tmp_path, monkeypatch, "compile_decoder_for_dem", statement)


def test_slow_decoding_releases_its_lock(tmp_path, monkeypatch):
    statement = (
        "with contextlib.ExitStack() as stack: stack.callback(os.rmdir, PATH + '.lock'); "
        "os.mkdir(PATH + '.lock'); open(PATH); time.sleep(1000)"
    )
    assert is_file_recorded(tmp_path, monkeypatch, DECODE, statement)
    assert not (tmp_path / "table.txt.lock").exists()
