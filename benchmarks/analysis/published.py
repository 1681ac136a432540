"""Compares logical error rates with published ones, for circuits cut over an ideal network.

An ideal network adds no noise, so every cut must reproduce the rate of the uncut circuit.

    python -m benchmarks.analysis.published CIRCUIT_DIRECTORY counts.csv

The table has the columns `file,errors,shots`. The exit code is 1 if a rate is inconsistent.
"""

import argparse
import csv
import math
import sys
from pathlib import Path

import stim

from benchmarks.support.comparison import connect_client, print_table
from benchmarks.support.rate_checks import are_rates_consistent
from qpunet import Sweep

_COLUMNS = ("file", "errors", "shots")


def read_counts(path: Path) -> dict[str, tuple[int, int]]:
    """Return the published (errors, shots) by circuit file name."""
    with path.open(encoding="utf-8-sig", newline="") as file:
        reader = csv.DictReader(file, skipinitialspace=True)
        try:
            counts = {row["file"]: (int(row["errors"]), int(row["shots"])) for row in reader}
        except (KeyError, TypeError, ValueError) as error:
            raise SystemExit(
                f"{path}, line {reader.line_num}: {error}; expected the columns {_COLUMNS}"
            ) from error
    if not counts:
        raise SystemExit(f"{path} has no rows")
    return counts


def build_sweep(paths: list[Path], options: argparse.Namespace) -> Sweep:
    """Return each circuit with each remote-gate style, on QPUs that can hold any cut."""
    qubit_count = max(stim.Circuit.from_file(path).num_qubits for path in paths)
    return Sweep(
        name="published",
        shots=options.shots,
        decoder=options.decoder,
        network={"qpu_count": options.qpu_count, "data_qubits": qubit_count},
        link={"fidelity": 1.0, "memory_t2": math.inf},
        qpu={"t2": math.inf, "protocol_error": 0.0},
        sweep={"circuit": list(map(str, paths)), "plan.remote_gate": options.remote_gates},
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("circuit_directory", type=Path)
    parser.add_argument("counts_file", type=Path)
    parser.add_argument("--shots", type=int, default=1_000_000)
    parser.add_argument("--qpu-count", type=int, default=4)
    parser.add_argument("--remote-gates", nargs="+", default=["gate", "state", "auto"])
    parser.add_argument("--decoder", default="auto")
    parser.add_argument("--client-file", help="a running cluster; by default a fresh one")
    options = parser.parse_args()

    counts = read_counts(options.counts_file)
    sweep = build_sweep([options.circuit_directory / name for name in counts], options)
    with connect_client(options.client_file) as client:
        results = client.run(sweep).configurations
    cases = [(name, style) for name in counts for style in options.remote_gates]
    rows, verdicts = [], []
    for (name, style), result in zip(cases, results, strict=True):
        if result["state"] != "completed":
            raise SystemExit(f"{name} with {style} is {result['state']}: {result['reason']}")
        measured = (result["errors"], result["committed_shots"])
        verdicts.append(are_rates_consistent(measured, counts[name], 1.0))
        rows.append(
            [
                name,
                style,
                str(result["used_qpu_count"]),
                f"{result['ebits_per_shot']:,.0f}",
                *(format_rate(*pair) for pair in (measured, counts[name])),
                "consistent" if verdicts[-1] else "INCONSISTENT",
            ]
        )
    columns = ["circuit", "remote gate", "QPUs", "ebits", "measured", "published", "rates"]
    print_table("Logical error rates, with one standard error", columns, rows)
    sys.exit(0 if all(verdicts) else 1)


def format_rate(error_count: int, shot_count: int) -> str:
    rate = error_count / shot_count
    return f"{rate:.4f} +- {math.sqrt(rate * (1 - rate) / shot_count):.4f}"


if __name__ == "__main__":
    main()
