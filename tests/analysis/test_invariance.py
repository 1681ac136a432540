"""Order, labels, splitting a sweep into files and saving a file again change no figure."""

import json
import random

import pytest

from qpunet import Results, Sweep
from qpunet.analysis.overview import build_overview
from tests.support.results import BASES, SURFACE_CODE, build_results

AXES = {
    "circuit.generator": BASES,
    "seed": [0, 1, 2],
    "qpu.t2": [1, 2],
    "plan.remote_gate": ["gate", "state"],
    "plan.partition": ["graph", "random"],
    "link.override": [[], [{"qpus": [0, 1], "fidelity": 1.0, "attempt_time": 2.0}]],
    "decoder": ["auto", "bposd"],
}


def draw_results(generator):
    """Return a sweep with missing points, refusals, estimates and changes of plan."""
    sizes = [
        {"circuit.distance": d, "circuit.rounds": factor * d, "network.qpu_count": d // 2 + 1}
        for factor in generator.choice([[1], [1, 3]])
        for d in (3, 5, 7)
    ]
    axes = dict(generator.sample(sorted(AXES.items()), generator.randint(0, 3)))
    sweep = Sweep(
        circuit=SURFACE_CODE,
        uncut_reference=generator.random() < 0.3,
        sweep={"case": sizes, "link.fidelity": [0.88, 0.94, 0.97], **axes},
    )

    def draw_outcome(configuration):
        ratio = (1 - configuration.link.fidelity) / 0.08
        errors = round(generator.uniform(200, 300) * ratio ** (configuration.circuit.distance / 2))
        rare = ["over budget", (0,), {"estimated": 1e-5}, {"errors": 9, "routing_digest": "0b"}]
        return generator.choice(rare) if generator.random() < 0.1 else (errors,)

    results = build_results(sweep, [*map(draw_outcome, sweep.configurations)])
    kept = [result for result in results.configurations if generator.random() < 0.95]
    return Results({**results, "configurations": kept})


def shuffle_results(results, generator, _):
    shuffled = generator.sample(results.configurations, len(results.configurations))
    renumbered = [result | {"index": index} for index, result in enumerate(shuffled)]
    swept_keys = results["swept_keys"][::-1]
    return Results({**results, "configurations": renumbered, "swept_keys": swept_keys})


def relabel_results(results, generator, _):
    relabelled = [
        result | {"parameters": result["parameters"] | {"label": generator.choice([*"ab", None])}}
        for result in results.configurations
    ]
    return Results({**results, "configurations": relabelled})


def split_and_merge(results, generator, directory):
    """The files overlap, and only some are saved again."""
    parts = [[], [], []]
    for result in results.configurations:
        for part in generator.sample(parts, generator.randint(1, 2)):
            part.append(result)
    first, second, third = (Results({**results, "configurations": part}) for part in parts)
    return third.merge(save_again(first.merge(second), generator, directory))


def save_again(results, _, directory):
    """Sort the keys, and write whole numbers as jq and JavaScript do."""

    def parse_float(text):
        return int(float(text)) if float(text).is_integer() else float(text)

    document = json.loads(results.to_json(), parse_float=parse_float)
    text = json.dumps(document, sort_keys=True, indent=1)
    (directory / "results.json").write_text(text, "utf-8-sig", newline="\r\n")
    return Results.from_file(directory)


def list_figures(results):
    """Return the fits and the rankings, with parameters in place of indices."""
    document, overview = results.fit(), build_overview(results)
    assert document == {key: overview[key] for key in document}
    figures = [document["left_out"]]
    for fit in document["fits"]:
        fit["parameters"].pop("label", None)
        figures.append(fit | {"label": None})
    for section in (overview["comparison"], overview["comparison"]["combined"]):
        rows = {
            row["index"]: (
                sorted(item for item in row["values"].items() if item[0] != "label"),
                [[*map(float, point)] for point in row["points"].values()],
            )
            for row in section["configurations"]
        }
        for group in section["groups"]:
            ranking = sorted(zip(group["ranks"], map(rows.get, group["ranking"]), strict=True))
            figures.append(
                [ranking, rows.get(group["winner"], ())[1:], len(group["tied_with_best"])]
            )
    return sorted(map(str, json.loads(json.dumps(figures), parse_int=float)))


@pytest.mark.parametrize("seed", range(30))
def test_no_figure_changes(seed, tmp_path):
    generator = random.Random(seed)
    results = draw_results(generator)
    expected = list_figures(results)
    for transform in (shuffle_results, relabel_results, split_and_merge, save_again):
        actual = list_figures(transform(results, generator, tmp_path))
        assert actual == expected, transform.__name__
