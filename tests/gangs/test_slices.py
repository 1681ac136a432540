import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from qpunet.compute.gangs.slices import balance_units, count_units, split_ranges, subtract_range
from qpunet.compute.nodes.messages import ShotRange


def list_shots(ranges):
    return [shot for shots in ranges for shot in range(shots.first_shot, shots.end_shot)]


@settings(derandomize=True)
@given(
    unit_count=st.integers(0, 5000),
    unit_ns=st.floats(1, 1e9),
    backlogs_ns=st.lists(st.floats(0, 1e10), min_size=1, max_size=40).map(sorted),
    min_share_ns=st.floats(0, 1e8),
)
def test_shares_add_up_and_finish_together(unit_count, unit_ns, backlogs_ns, min_share_ns):
    shares = balance_units(unit_count, unit_ns, backlogs_ns, min_share_ns)
    assert sum(shares) == unit_count
    assert min(shares) >= 0
    ends_ns = [
        backlog + share * unit_ns for backlog, share in zip(backlogs_ns, shares, strict=False)
    ]
    assert max(ends_ns) - min(ends_ns) <= 2.01 * unit_ns


@pytest.mark.parametrize(
    ("unit_ns", "backlogs_ns", "expected"),
    [(1e6, [0] * 4, [64] * 4), (1e3, [0] * 4, [256]), (1e6, [0, 0, 64e6, 1e9], [107, 106, 43])],
)
def test_cheap_work_stays_whole_and_busy_nodes_get_less(unit_ns, backlogs_ns, expected):
    assert balance_units(256, unit_ns, backlogs_ns, 20e6) == expected


def test_slices_are_aligned_and_cover_every_shot_once():
    ranges = [ShotRange(0, 192), ShotRange(320, 64), ShotRange(448, 130)]
    parts = split_ranges(ranges, 64, [2, 0, 3, 2])
    assert [count_units(part, 64) for part in parts] == [2, 0, 3, 2]
    assert [shot for part in parts for shot in list_shots(part)] == list_shots(ranges)
    assert all(shots.first_shot % 64 == 0 for part in parts for shots in part)


def test_shots_cannot_be_tallied_twice():
    rest = subtract_range([ShotRange(0, 256)], ShotRange(64, 64))
    assert rest == [ShotRange(0, 64), ShotRange(128, 128)]
    with pytest.raises(ValueError, match="is not inside"):
        subtract_range(rest, ShotRange(0, 128))
