import numpy as np
import pytest

from qpunet import Sweep
from tests.support.results import SURFACE_CODE, build_results

BASES = ["surface_code:rotated_memory_x", "surface_code:rotated_memory_z"]
FIDELITIES = {"link.fidelity": [0.9, 0.95]}


def list_cases(keys, *rows):
    return [dict(zip(keys.split(), row, strict=True)) for row in rows]


@pytest.mark.parametrize(
    ("axes", "expected"),
    [
        (
            {"case": list_cases("circuit.distance network.qpu_count", (3, 1), (5, 3), (7, 3))}
            | FIDELITIES,
            ["circuit.distance network.qpu_count circuit.rounds", "link.fidelity"],
        ),
        (
            {"case": list_cases("qpu.t1 qpu.t2", (1, 2), (3, 6))} | FIDELITIES,
            ["qpu.t1 qpu.t2", "link.fidelity"],
        ),
        (
            {
                "case": list_cases(
                    "plan.partition plan.remote_gate",
                    *[("graph", "gate"), ("graph", "state"), ("auto", "gate")],
                )
            },
            ["plan.partition plan.remote_gate"],
        ),
        (
            {
                "case": list_cases(
                    "label circuit.distance network.qpu_count",
                    *[("few", 3, 2), ("few", 5, 3), ("many", 3, 4), ("many", 5, 6)],
                )
            },
            ["label", "circuit.distance circuit.rounds"],
        ),
        (
            {
                "case": list_cases(
                    "label link.fidelity network.qpu_count shots",
                    *[("a", 0.9, 2, 5), ("b", 0.92, 2, 6), ("c", 0.91, 3, 7), ("d", 0.93, 3, 8)],
                )
            },
            ["link.fidelity label", "network.qpu_count"],
        ),
    ],
)
def test_keys_that_vary_together_are_one_dimension(axes, expected):
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)
    dimensions = build_results(sweep, [(1,)] * len(sweep)).compare()["dimensions"]
    assert [" ".join(entry["keys"] + entry["dependent_keys"]) for entry in dimensions] == expected


@pytest.mark.parametrize("rates", [(0.2, 0.1), (3e-4, 1e-5), (1e-3, 1e-3)])
def test_x_plus_z_interval_covers_the_probability_of_either_error(rates):
    axes = {"qpu.t2": range(1, 301), "circuit.generator": BASES}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)
    errors = np.random.default_rng(0).binomial(10_000, rates * 300).tolist()
    rows = build_results(sweep, [(n,) for n in errors]).compare()["combined"]["configurations"]
    assert [row["index"] for row in rows[:2]] == ["0+1", "2+3"]
    values, lows, highs, _ = np.transpose([row["points"]["rate"] for row in rows])
    expected = 1 - (1 - rates[0]) * (1 - rates[1])
    assert np.mean((lows <= expected) & (expected <= highs)) > 0.93
    assert np.mean(highs - lows) < 6 * values.std()
