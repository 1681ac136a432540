"""A malformed results file is refused with its key, or else gives the figures of the intact one."""

import contextlib
import json

import pytest

from qpunet import InvalidInputError, Results, Sweep
from tests.support.results import SURFACE_CODE, build_results

DELETED = object()


def list_fields(document):
    """Yield each table below `document` with each of its keys."""
    for key, value in list(document.items()):
        yield document, key
        for child in value[:1] if isinstance(value, list) else [value]:
            if isinstance(child, dict):
                yield from list_fields(child)


@contextlib.contextmanager
def replace_field(table, key, value):
    original = table.pop(key)
    if value is not DELETED:
        table[key] = value
    yield
    table[key] = original


def run_seed(seed):
    axes = {"circuit.distance": [3, 5]}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, seed=seed, sweep=axes)
    return build_results(sweep, [{"errors": 500, "estimated": 0.05}, (100,)])


@pytest.mark.parametrize("is_merged", [False, True])
@pytest.mark.parametrize("value", [DELETED, None, "n/a", -1, [], {}])
def test_no_edit_of_a_field_raises_another_error(is_merged, value, tmp_path):
    other, path = run_seed(2), tmp_path / "results.json"
    document = json.loads((run_seed(0).merge(run_seed(1)) if is_merged else run_seed(0)).to_json())
    for table, key in list_fields(document):
        with replace_field(table, key, value):
            path.write_text(json.dumps(document))
        try:
            results = Results.from_file(path)
        except InvalidInputError as error:
            assert str(path) in str(error) and (key in str(error) or "[...]" in str(error))
            continue
        for analysed in (results, results.merge(other)):
            assert str(analysed) and analysed.to_csv() and len(analysed.to_dataframe()) >= 2


@pytest.mark.parametrize(
    ("part", "key", "value"),
    [
        (None, "plan", None),
        (None, "errors", "n/a"),
        (None, "errors", 10_001),
        (None, "logical_error_rate", 0.051),
        (None, "confidence_interval", None),
        (None, "attempts_per_shot", DELETED),
        (None, "index", 0),
        ("plan", "routing_digest", DELETED),
        ("parameters", "seed", DELETED),
        ("parameters", "qpu.t1", DELETED),
        ("parameters", "qpu.t2", "n/a"),
    ],
)
def test_edit_that_could_change_a_figure_is_refused(part, key, value, tmp_path):
    results = run_seed(0)
    result = results.configurations[1]
    with replace_field(result[part] if part else result, key, value):
        (tmp_path / "results.json").write_text(results.to_json())
    with pytest.raises(InvalidInputError, match=rf"results.json: (?=.*configurations\[1\]).*{key}"):
        Results.from_file(tmp_path)


@pytest.mark.parametrize("prediction", [-0.092, 1.09])
def test_stored_prediction_that_is_no_probability_is_read_as_null(prediction, tmp_path):
    document = json.loads(run_seed(0).merge(run_seed(1)).to_json())
    result = document["configurations"][0]
    for part in (result, result["plan"], *result["pooled_from"]):
        part["predicted_error_rate"] = prediction
    (tmp_path / "results.json").write_text(json.dumps(document))
    read = Results.from_file(tmp_path).configurations[0]
    assert read["predicted_error_rate"] is read["plan"]["predicted_error_rate"] is None
    assert read["errors"] == result["errors"]
