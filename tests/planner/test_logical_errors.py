"""The listed logical errors of a model with hyperedges, against an exhaustive search."""

import itertools

import numpy as np

from qpunet.simulation.error_model.detector_model import ErrorModel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.planner.logical_errors import LogicalErrors


def test_steane_code_has_its_seven_shortest_logical_errors():
    faults = [[bit for bit in range(3) if qubit >> bit & 1] + [3] for qubit in range(1, 8)]
    sets = SetTable.from_sizes(np.array([*map(len, faults)]), np.concatenate(faults))
    errors = LogicalErrors(ErrorModel(3, 1, sets, np.zeros(7)), np.full(7, 0.1))
    expected = [
        triple
        for triple in itertools.combinations(range(7), 3)
        if not np.bitwise_xor.reduce(np.add(triple, 1))
    ]
    assert sorted(tuple(sorted(row[row >= 0])) for row in errors.classes[0]) == expected
    assert errors.coverage == 1
