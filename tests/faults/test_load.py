"""The load generator on a small real cluster, with and without a planted defect."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
OPTIONS = "--users 3 --sweep-size 3 --distance 5 --shots 600000 --cores 2 --warm-up-seconds 5"
pytestmark = pytest.mark.xdist_group("load")


def run_load_generator(options):
    command = [sys.executable, "-m", "benchmarks.traffic.load", *OPTIONS.split(), *options.split()]
    return subprocess.run(command, capture_output=True, text=True, cwd=REPOSITORY, check=False)


def test_every_answer_is_right_while_the_leader_dies():
    process = run_load_generator("--seconds 9 --phases leader --rate 0.5")
    assert process.returncode == 0, process.stdout + process.stderr
    assert re.search(r"([1-9]\d*) of \1 configurations recomputed, 0 violations", process.stdout)


@pytest.mark.parametrize(
    ("defect", "rule", "recompute_seconds"),
    [("clock-seeded-link", "wrong_digest", "inf"), ("stale-read", "stale_read", "0")],
)
def test_a_planted_defect_fails_the_run(defect, rule, recompute_seconds):
    process = run_load_generator(
        f"--seconds 5 --rate 0.5 --defect {defect} --recompute-seconds {recompute_seconds}"
    )
    assert process.returncode == 1
    assert f" {rule}" in process.stdout, process.stdout + process.stderr
