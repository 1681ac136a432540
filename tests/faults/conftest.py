import pytest

from faults.expected_results import load_expected_results_by_name


@pytest.fixture(scope="session")
def expected_results_by_name(tmp_path_factory):
    return load_expected_results_by_name(
        tmp_path_factory.mktemp("expected_results") / "expected_results.json"
    )
