"""Plans the studies of docs/hardware.md."""

from pathlib import Path

import pytest

from qpunet import Sweep
from qpunet.simulation.pipeline.compilation import compile_configuration

EXAMPLES = Path(__file__).parents[1] / "examples"


@pytest.mark.parametrize(
    ("name", "worse_index", "better_index", "source"),
    [
        ("trapped_ions", 0, 3, "data_waiting"),
        ("colour_centres", 6, 0, "attempt_dephasing"),
        ("neutral_atoms", 0, 3, "data_waiting"),
    ],
)
def test_swept_key_changes_the_faults_that_the_study_is_about(
    name, worse_index, better_index, source
):
    configurations = Sweep.from_file(EXAMPLES / f"{name}.toml").configurations
    worse, better = (
        compile_configuration(configurations[index], None).summary
        for index in (worse_index, better_index)
    )
    assert worse["expected_faults"][source] > 2 * better["expected_faults"][source] > 0
    assert worse["decoder"] == better["decoder"] is not None
