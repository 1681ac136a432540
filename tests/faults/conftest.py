import pytest

from faults.truth import load_truths


@pytest.fixture(scope="session")
def truths(tmp_path_factory):
    return load_truths(tmp_path_factory.mktemp("truth") / "truth.json")
