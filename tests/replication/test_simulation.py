"""The real state machine under seeded simulated faults."""

import logging
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from faults.simulation.bugs import DETECTABLE_BUG_NAMES, OPERATOR_BUGS, plant_bug
from faults.simulation.operator_schedules import run_operator_schedule
from faults.simulation.schedule import run_schedule
from faults.simulation.scripts import SCRIPTS
from faults.simulation.world import ViolationError

SCHEDULE_COUNT = 2000
OPERATOR_SCHEDULE_COUNT = 160
SHARD_COUNT = 4
FIRST_SEEDS = {
    "read-before-first-commit": 850,
    "read-without-confirmation": 111,
    "leader-ignores-later-term": 1135,
    "bare-majority-cold-start": 2864,
    "acknowledgement-of-other-log": 892,
    "recovery-skips-no-epochs": 5,
    "recovery-ignores-clock": 15,
    "history-without-labels": 225,
    "position-beats-majority": 23,
}
"""Where the search starts, to save time. After a change of the protocol it only takes longer."""


@pytest.fixture(autouse=True)
def disable_logging():
    logging.disable()
    yield
    logging.disable(logging.NOTSET)


def find_violating_seed(seeds, run=run_schedule):
    for seed in seeds:
        try:
            run(seed)
        except ViolationError:
            return seed
    return None


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
def test_promises_hold_in_every_schedule(shard_index):
    seeds, counts = range(shard_index, SCHEDULE_COUNT, SHARD_COUNT), Counter()
    for seed in seeds:
        try:
            counts += run_schedule(seed)
        except ViolationError as error:
            pytest.fail(f"{error}; run `python -m faults.simulation replay {seed}`")
    assert min(counts["drawn faults"], counts["appends"], counts["reads"]) > 3 * len(seeds)


@pytest.mark.parametrize("name", DETECTABLE_BUG_NAMES)
def test_simulation_finds_planted_bug(name):
    first_seed = FIRST_SEEDS.get(name, 0)
    with plant_bug(name):
        seed = find_violating_seed(range(first_seed, first_seed + 10_000))
    assert seed is not None
    assert find_violating_seed([seed]) is None


def test_promises_hold_through_replacements_and_recoveries():
    counts = Counter()
    for seed in range(OPERATOR_SCHEDULE_COUNT):
        try:
            counts += run_operator_schedule(seed)
        except ViolationError as error:
            pytest.fail(f"{error}; run `python -m faults.simulation replay {seed} --operator`")
    assert min(counts["replacements"], counts["recoveries"]) > OPERATOR_SCHEDULE_COUNT / 2


@pytest.mark.parametrize("name", OPERATOR_BUGS)
def test_replacements_and_recoveries_find_planted_bug(name):
    first_seed = FIRST_SEEDS.get(name, 0)
    with plant_bug(name):
        seed = find_violating_seed(range(first_seed, first_seed + 1000, 2), run_operator_schedule)
    assert seed is not None
    assert find_violating_seed([seed], run_operator_schedule) is None


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_finds_planted_bug_and_passes_without_it(name):
    SCRIPTS[name]()
    with plant_bug(name), pytest.raises(ViolationError, match=r"^P[12]: "):
        SCRIPTS[name]()


def test_seed_gives_the_same_trace_in_every_process():
    def replay_schedule(seed, hash_seed):
        command = [sys.executable, "-m", "faults.simulation", "replay", str(seed)]
        environment = os.environ | {"PYTHONHASHSEED": str(hash_seed)}
        return subprocess.check_output(command, cwd=Path(__file__).parents[2], env=environment)

    assert replay_schedule(1, 1) == replay_schedule(1, 2) != replay_schedule(2, 1)
