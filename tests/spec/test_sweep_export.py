"""Exported files give the submission that they were exported from."""

import json
import random
import zipfile
from io import BytesIO
from pathlib import Path

import pytest
import stim

from qpunet import InvalidInputError, QpunetError, Sweep
from qpunet.client.sweep_archives import extract_sweep_archive
from qpunet.spec import sweep_export
from qpunet.spec.configuration import MAX_QPU_SIZE
from qpunet.spec.sweep_export import SweepExport

GENERATED = {"generator": "surface_code:rotated_memory_x", "distance": 3, "noise": 0.001}
CIRCUIT = stim.Circuit.generated("surface_code:rotated_memory_z", distance=3, rounds=4)
PARTITION = [index % 2 for index in range(26)]
SETTINGS = {
    "single": {"name": 'a "b" \\ é 😀 = [' + ".a" * 20, "seed": 2**63 - 1, "qpu.t2": "inf"},
    "product": {
        "uncut_reference": True,
        "sweep": {"circuit.distance": [3, 5], "link.fidelity": [0.9, 0.99], "shots": [7]},
    },
    "rounds_equal_to_one_distance": {
        "uncut_reference": True,
        "sweep": {"circuit.rounds": [3, 5], "circuit.distance": [3, 5, 7]},
    },
    "one_qpu_that_is_no_reference": {
        "sweep": {
            "case": [{}, {"network": {"qpu_count": 1, "data_qubits": MAX_QPU_SIZE}, "seed": 1}]
        }
    },
    "duplicates": {"sweep": {"seed": [1, 1], "shots": [5, 6]}},
    "cases": {
        "sweep": {
            "seed": [1, 2],
            "case": [
                {"circuit": "memory_z.stim", "max_errors": 3, "label": "=1+1"},
                {"circuit.rounds": 5, "estimate": {}, "budget.max_duration": "inf"},
                {"circuit.rounds": 3, "series": ["link.fidelity"], "decoder": "bposd"},
            ],
            "link.cutoff": ["1 ms", "inf"],
        }
    },
    "lists": {
        "network": {"qpu_count": 2, "topology": [[0, 1]], "data_qubits": [20, 30]},
        "link.override": [{"qpus": [0, 1], "fidelity": 0.9}],
        "sweep": {
            "postselected_detectors": [[1, 2], [], "all"],
            "qpu.override": [[], [{"qpus": [1], "t2": 1}]],
        },
    },
    "transformed_files": {
        "circuit": {"path": "memory_z.stim", "noise_model": "si1000", "distance": 3},
        "sweep": {"circuit.noise": [0.001, 0.002], "circuit.alternate_rounds": [True, False]},
    },
    "names": {
        "sweep": {
            "circuit": [CIRCUIT, "../work/memory_z.stim", "sub/a.stim", "sub/A.stim", "a.qasm"]
        }
    },
    "partitions": {
        "sweep": {
            "plan.partition": [
                "graph",
                "cut.csv",
                "./cut.csv",
                "cases.json",
                [None, *PARTITION, None],
            ]
        }
    },
    "plan_files": {"sweep": {"plan.file": ["plan.json", "./plan.json"]}},
}


@pytest.fixture(scope="module")
def plan_text():
    return Sweep(
        circuit=GENERATED, network={"qpu_count": 2}, plan={"partition": "tiles"}
    ).export_plan()


@pytest.fixture
def input_files(tmp_path, monkeypatch, plan_text):
    (tmp_path / "work/sub").mkdir(parents=True)
    monkeypatch.chdir(tmp_path / "work")
    for name, text in {
        "memory_z.stim": str(CIRCUIT),
        "sub/a.stim": "H 0\nCX 0 1\nM 0 1\n",
        "sub/A.stim": "CX 0 1\nM 0 1\n",
        "a.qasm": 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; creg c[2]; measure q->c;',
        "cut.csv": "qubit,qpu\n" + "".join(f"{i},{qpu}\n" for i, qpu in enumerate(PARTITION)),
        "cases.json": json.dumps(PARTITION[::-1]),
        "plan.json": plan_text,
    }.items():
        Path(name).write_text(text)


def create_archive(files):
    with zipfile.ZipFile(content := BytesIO(), "w") as archive:
        for name, text in files.items():
            archive.writestr(name, text)
    return content.getvalue()


def export_submission(submission, directory):
    export = SweepExport(submission.name, submission.swept_keys)
    for configuration in submission.configurations:
        export.add_configuration(configuration.model_dump(mode="json"))
    texts = submission.circuits | submission.plan_files
    blobs = {path: texts[digest] for path, digest in export.blob_digests.items()}
    return extract_sweep_archive(create_archive(export.format_files() | blobs), directory)


@pytest.mark.parametrize("is_too_large", [False, True])
@pytest.mark.parametrize("name", SETTINGS)
def test_exported_files_give_the_same_submission(
    input_files, tmp_path, monkeypatch, name, is_too_large
):
    if name == "names":
        pytest.importorskip("qiskit")
    if is_too_large:
        monkeypatch.setattr(sweep_export, "MAX_SWEEP_FILE_BYTES", 0)
    sweep = Sweep({"circuit": GENERATED, "network": {"qpu_count": 2}}, **SETTINGS[name])
    path = export_submission(sweep.submission, tmp_path / "output")
    assert (path.parent / "cases.json").exists() == is_too_large
    assert Sweep.from_file(path).submission.encode_json() == sweep.submission.encode_json()


def test_any_subset_of_a_product_keeps_its_order(tmp_path):
    axes = {"seed": [1, 2, 3], "shots": [4, 5], "link.fidelity": [0.9, 0.99]}
    submission = Sweep(circuit=GENERATED, network={"qpu_count": 2}, sweep=axes).submission
    assert '"shots" = [4, 5]\n' in export_submission(submission, tmp_path).read_text()
    generator = random.Random(0)
    for index in range(40):
        indices = sorted(generator.sample(range(12), generator.randint(1, 12)))
        configurations = tuple(submission.configurations[i] for i in indices)
        subset = submission.model_copy(update={"configurations": configurations})
        assert (
            Sweep.from_file(export_submission(subset, tmp_path / str(index))).submission == subset
        )


@pytest.mark.parametrize(
    "name", ["../a.stim", "/tmp/a.stim", "a/../../a.stim", "a\\b.stim", "~/a.stim"]
)
def test_an_archive_cannot_leave_its_directory(tmp_path, name):
    with pytest.raises(QpunetError, match="unsafe name"):
        extract_sweep_archive(create_archive({"b.stim": "", name: ""}), tmp_path / "output")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("link_name", ["sweep.toml", "sub"])
def test_an_archive_follows_no_symbolic_link(tmp_path, link_name):
    (tmp_path / link_name).symlink_to(tmp_path / "missing")
    archive = create_archive({"a.stim": "", "sub/a.stim": "", "sweep.toml": ""})
    with pytest.raises(InvalidInputError, match=f"{link_name} already exists"):
        extract_sweep_archive(archive, tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == [link_name]


@pytest.mark.parametrize("key", ["plan.partition_name", "plan.file_name"])
def test_a_label_needs_its_file(key):
    with pytest.raises(InvalidInputError, match=f"{key} = 'a' needs"):
        Sweep({"circuit": GENERATED, "network.qpu_count": 2, key: "a"})


def test_uncut_references_do_not_repeat_the_lists_of_every_configuration(tmp_path):
    sweep = Sweep(
        circuit=GENERATED,
        network={"qpu_count": 2},
        link={"override": [{"qpus": [0, 1], "fidelity": 0.912}]},
        uncut_reference=True,
        sweep={"seed": range(20), "link.cutoff": [1, 2]},
    )
    path = export_submission(sweep.submission, tmp_path)
    assert path.read_text().count("0.912") == 1
    assert Sweep.from_file(path).submission == sweep.submission
