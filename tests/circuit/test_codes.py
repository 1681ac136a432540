import pytest
import stim

from qpunet.simulation.circuit import codes


def find_distance(text):
    errors = stim.Circuit(text).search_for_undetectable_logical_errors(
        dont_explore_detection_event_sets_with_size_above=4,
        dont_explore_edges_with_degree_above=3,
        dont_explore_edges_increasing_symptom_degree=False,
    )
    return len(errors)


@pytest.mark.parametrize("basis", "XZ")
@pytest.mark.parametrize(
    ("code", "data_count", "logical_count"),
    [
        (codes.build_bicycle_code(), 72, 12),
        (codes.build_bicycle_code(10), 90, 8),
        (codes.build_bicycle_code(12), 144, 12),
        (codes.build_bicycle_code(18), 288, 12),
        (codes.build_bicycle_code(24), 360, 12),
        (codes.build_bicycle_code(34), 756, 16),
        (codes.build_toric_code(4), 32, 2),
        (codes.build_surface_code(5), 25, 1),
        (codes.build_color_code(5), 19, 1),
    ],
)
def test_experiments_are_deterministic(code, data_count, logical_count, basis):
    assert code.data_count == data_count
    for generate, block_count in (
        (codes.generate_code_memory, 1),
        (codes.generate_transversal_cnot, 2),
    ):
        model = stim.Circuit(generate(code, 2, 0.001, basis=basis)).detector_error_model()
        assert model.num_observables == block_count * logical_count
        assert model.num_detectors == 2 * block_count**2 * len(code.checks)


@pytest.mark.parametrize("basis", "XZ")
def test_surface_code_schedule_keeps_the_distance(basis):
    code = codes.build_surface_code(3)
    assert find_distance(codes.generate_transversal_cnot(code, 2, 0.001, basis=basis)) == 3
