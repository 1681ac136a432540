import re
import subprocess
import sys

import pytest
import stim

from qpunet.simulation.circuit import limits, text
from qpunet.simulation.circuit.importers.qasm_size import check_program_size
from qpunet.simulation.circuit.parser import validate_circuit_text
from qpunet.simulation.circuit.text import check_text_size
from qpunet.support.errors import InvalidInputError
from tests.support.random_circuits import generate_random_circuit


def count_executed_items(circuit):
    """Count instructions, targets and iterations from Stim's own parse."""
    return sum(
        item.repeat_count * (1 + count_executed_items(item.body_copy()))
        if isinstance(item, stim.CircuitRepeatBlock)
        else 1 + sum(not target.is_combiner for target in item.targets_copy())
        for item in circuit
    )


@pytest.mark.parametrize("chunk_size", [1, 100, 1 << 18])
@pytest.mark.parametrize("seed", range(5))
def test_expanded_size_equals_stims_count(seed, chunk_size, monkeypatch):
    body = generate_random_circuit(seed, instruction_count=60)
    source = f"{body}\nREPEAT 3 {{\n{body}\nREPEAT 5{{H 0\n}} }} TICK\n{body}"
    # Distinct tags keep Stim from merging lines.
    source = re.sub(r"(?m)^\w+", lambda name: f"{name[0]}[{name.start()} #{{ (é]", source)
    source = source.replace("\n", " # REPEAT 9 { [a (b c\n")
    source = "#" + " long" * 99 + "\n" + source
    size = count_executed_items(stim.Circuit(source))
    monkeypatch.setattr(text, "_CHUNK_SIZE", chunk_size)
    monkeypatch.setattr(limits, "MAX_EXPANDED_SIZE", size)
    check_text_size(source.encode())
    monkeypatch.setattr(limits, "MAX_EXPANDED_SIZE", size - 1)
    with pytest.raises(InvalidInputError, match=f"expands to {size:,} or more"):
        check_text_size(source.encode())


def test_oversized_block_is_found_before_any_line_is_parsed():
    source = "T 0\n" * 100_000 + "REPEAT 1000 {\n  REPEAT 100000 {\nH 0\n}\n}"
    with pytest.raises(InvalidInputError, match=r"line 100002, 'REPEAT 100000 \{'.*the limit is"):
        validate_circuit_text(source)


def test_block_count_is_limited():
    check_text_size(b"REPEAT 1 {}\n" * limits.MAX_BLOCK_COUNT)
    with pytest.raises(InvalidInputError, match="100,001 or more blocks"):
        check_text_size(b"REPEAT 1 {}\n" * (limits.MAX_BLOCK_COUNT + 1))


def test_invalid_utf8_names_its_line_in_a_later_chunk():
    with pytest.raises(InvalidInputError, match="line 100001: the text is not UTF-8"):
        validate_circuit_text(b"H 0\r\n" * 100_000 + b"# caf\xe9")


@pytest.mark.parametrize(
    ("line", "line_count", "expected"),
    [
        (b"H 0\r\n", 50_000_000, "lines; the limit is"),
        (b"#" * 999 + b"\n", 250_000, "line 250001, 'T 0"),
    ],
    ids=["oversized", "invalid"],
)
def test_250_mb_with_an_emoji_are_refused_within_1_gib(tmp_path, line, line_count, expected):
    circuit_path = tmp_path / "large.stim"
    circuit_path.write_bytes(line * line_count + "T 0 # 😀".encode())
    (tmp_path / "sweep.toml").write_text('circuit = "large.stim"\nnetwork.qpu_count = 2')
    program = (
        "import resource; resource.setrlimit(resource.RLIMIT_AS, (1 << 30, 1 << 30));"
        "import qpunet.cli; qpunet.cli.main()"
    )
    command = [sys.executable, "-c", program, "plan", tmp_path / "sweep.toml"]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    circuit_path.unlink()
    assert process.returncode == 2
    assert expected in process.stderr


def test_reading_a_sweep_loads_neither_numba_nor_qiskit():
    program = (
        "import sys, stim, qpunet;"
        "qpunet.Sweep(circuit=stim.Circuit('H 0'), network={'qpu_count': 1});"
        "assert not {'numba', 'qiskit'} & set(sys.modules)"
    )
    subprocess.run([sys.executable, "-c", program], check=True)


@pytest.mark.parametrize(
    ("program", "message"),
    [
        (b"h q[0];" * 5_000_001, "5,000,001 statements"),
        ("qubit[40000] ψ; qubit r;".encode() + "cx ψ, r[0];".encode() * 200, "imported operations"),
        (b"qreg q[40000]; creg c[40000];" + b"measure q -> c;" * 200, "imported operations"),
        (b"qubit q; for int i in [10:-2:-10000000] { h q; }", "5,000,006 or more"),
        (b"qubit[600000] q; bit[600000] c;", "1,200,000 or more declared"),
    ],
    ids=lambda value: value[:20],
)
def test_oversized_qasm_is_refused_without_qiskit(program, message):
    with pytest.raises(InvalidInputError, match=message):
        check_program_size(program)


def test_indexed_operands_and_comments_do_not_count_as_broadcasts():
    program = b"qreg q[40000];" + b"cx q[0] , q[1] ; u(0,0,0) q[2]; // h q;\n" * 200
    check_program_size(program + b"/* qreg r[9999999]; */")
