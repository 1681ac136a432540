"""Times the refusal of oversized input under a 1 GiB limit on the address space.

Each case runs in a new process, so the times include Python's start. With --http, the Stim cases
are also posted to the cluster of QPUNET_CONFIG, whose memory is not limited.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import qpunet
from qpunet.spec.configuration import hash_circuit_text
from qpunet.support.processes.linux import SINGLE_THREAD_ENVIRONMENT

NETWORK = "\nnetwork.qpu_count = 2\n"
QASM2 = 'OPENQASM 2.0; include "qelib1.inc";\n'
QASM3 = 'OPENQASM 3.0; include "stdgates.inc"; qubit q;\n'
GENERATOR = 'circuit = {{generator = "surface_code:rotated_memory_x", noise = 0.001, {}}}' + NETWORK
DETECTOR = "DETECTOR(10, 20, 30) rec[-1] rec[-2] rec[-3] # Z\n"
HUGE_BLOCK = "REPEAT 1000000000000 {\nH 0\n}"
PYTHON_PROGRAM = """import sys, qpunet
try: qpunet.Sweep.from_file("sweep.toml")
except qpunet.InvalidInputError as error: print(error, file=sys.stderr); sys.exit(2)"""


def format_qubit_lines(qubit_count: int) -> str:
    starts = range(0, qubit_count, 1000)
    return "".join(f"H {' '.join(map(str, range(i, i + 1000)))}\n" for i in starts)


CASES: dict[str, Callable[[], str]] = {
    "300_mb.stim": lambda: "H 0\n" * 75_000_000,
    "lines.stim": lambda: "H 0\n" * 60_000_000,
    "crlf_emoji.stim": lambda: "H 0\r\n" * 50_000_000 + "# 😀",
    "crlf_targets.stim": lambda: "CX 1000 1001\r\n" * 15_000_000 + "# 😀",
    "long_line.stim": lambda: "H" + " 0" * 100_000_000,
    "targets.stim": lambda: ("H" + " 10000" * 1000 + "\n") * 40_000,
    "block.stim": lambda: HUGE_BLOCK,
    "late_block.stim": lambda: DETECTOR * 5_000_000 + HUGE_BLOCK,
    "nesting.stim": lambda: "REPEAT 2 {" * 2_000_000,
    "block_count.stim": lambda: "REPEAT 1 {}\n" * 10_000_000,
    "qubits.stim": lambda: format_qubit_lines(8_000_000),
    "coordinates.stim": lambda: "".join(f"QUBIT_COORDS({i}, 0) {i}\n" for i in range(2_000_000)),
    "register.qasm": lambda: QASM2 + "qreg q[1000000000];",
    "statements.qasm": lambda: QASM2 + "qreg q[2];" + "cx q[0],q[1];\n" * 18_000_000 + "// 😀",
    "comments.qasm": lambda: QASM2 + "qreg q[2];" + "cx q[0],q[1]; // gate\n" * 11_000_000,
    "broadcast.qasm": lambda: QASM2 + "qreg q[40000];" + "h q;\n" * 100_000,
    "late_broadcast.qasm": lambda: QASM2 + "qreg q[9999];" + "h q[0];\n" * 4_900_000 + "h q;" * 99,
    "definitions.qasm": lambda: (
        QASM2 + "".join(f"gate g{i + 1} a {{g{i} a; g{i} a;}}\n" for i in range(60))
    ),
    "loop.qasm": lambda: QASM3 + "for int i in [0:100000000000] {h q;}",
    "nested_loops.qasm": lambda: QASM3 + "for int i in [0:9999] {for int j in [0:9999] {h q;}}",
    "entries.json": lambda: "[" + "0," * 4_000_000 + "0]",
    "nesting.json": lambda: "[" * 8_000_000,
    "rows.csv": lambda: "qubit,qpu\n" + "0,0\n" * 2_000_000,
    "index.csv": lambda: "qubit,qpu\n" + "0,0\n" * 262_000 + "99999999,0",
    "2_mb.toml": lambda: "#" * (2 << 20),
    "nesting.toml": lambda: "a = " + "[" * 400_000,
    "values.toml": lambda: "sweep.seed = [" + "0," * 500_000 + "]",
    "product.toml": lambda: "".join(f"sweep.{k} = {[*range(1, 999)]}\n" for k in ("seed", "shots")),
    "distance.toml": lambda: GENERATOR.format("distance = 1000"),
    "rounds.toml": lambda: GENERATOR.format("distance = 158, rounds = 1000"),
}


def write_case(directory: Path, name: str, content: bytes) -> None:
    suffix = Path(name).suffix
    if suffix == ".toml":
        (directory / "sweep.toml").write_bytes(content)
        return
    (directory / f"input{suffix}").write_bytes(content)
    is_partition = suffix in (".json", ".csv")
    keys = (
        GENERATOR.format("distance = 3") + "plan.partition" if is_partition else NETWORK + "circuit"
    )
    (directory / "sweep.toml").write_text(f'{keys} = "input{suffix}"')


def time_process(directory: Path, *arguments: str) -> tuple[float, str]:
    start_time = time.monotonic()
    process = subprocess.run(
        [sys.executable, *arguments],
        cwd=directory,
        env=os.environ | SINGLE_THREAD_ENVIRONMENT,  # OpenBLAS reserves memory for each thread.
        capture_output=True,
        text=True,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (1 << 30, 1 << 30)),
        check=False,
    )
    if process.returncode != 2:
        raise SystemExit(f"exit code {process.returncode}, expected 2: {process.stderr}")
    return time.monotonic() - start_time, process.stderr.strip()


def time_request(content: bytes) -> str:
    """The server checks a circuit's qubits only when it compiles, so it may accept the sweep."""
    digest = hash_circuit_text(content)
    configuration = {"circuit": {"digest": digest, "name": "large"}, "network": {"qpu_count": 2}}
    outline = {"name": "oversized", "configurations": [configuration], "circuits": {digest: "@"}}
    escaped = content.replace(b"\r", b"\\r").replace(b"\n", b"\\n")
    body = json.dumps(outline).encode().replace(b"@", escaped)
    with qpunet.Client() as client:
        start_time = time.monotonic()
        try:
            client.request("POST", "/v1/sweeps", json=body)
        except qpunet.InvalidInputError:
            return f"{time.monotonic() - start_time:.2f} s"
    return "accepted"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--http", action="store_true")
    options = parser.parse_args()
    for name in options.cases:
        content = CASES[name]().encode()
        with tempfile.TemporaryDirectory() as directory_name:
            write_case(directory := Path(directory_name), name, content)
            command_s, message = time_process(directory, "-m", "qpunet", "plan", "sweep.toml")
            python_s, _ = time_process(directory, "-c", PYTHON_PROGRAM)
        http = f", HTTP {time_request(content)}" if options.http and ".stim" in name else ""
        print(
            f"{name:20} command {command_s:.2f} s, Python {python_s:.2f} s{http}: {message[-70:]}"
        )


if __name__ == "__main__":
    main()
