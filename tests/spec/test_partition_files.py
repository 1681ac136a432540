import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from qpunet.spec.partition_files import (
    MAX_PARTITION_FILE_BYTES,
    format_partition_file,
    read_partition_file,
)
from qpunet.support.errors import InvalidInputError

EXPECTED = [1, None, 0, 2]


def read_content(directory, name, content):
    path = directory / name
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return read_partition_file(path)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("p.json", "[1, null, 0, 2]"),
        ("p.JSON", "\ufeff[\r\n1.0,\r\nnull, 0, 2]\r\n"),
        ("p.csv", "qubit,qpu\n0,1\n2,0\n3,2\n"),
        ("p.CSV", "\ufeffQubit;QPU\r\n0;1\r\n;\r\n\r\n2;0,0\r\n3;2"),
        ("p.csv", "qpu\tnote\tqubit\r2\ta\t3\r1\t\t0\r0\tb\t2\r\t\t1\r"),
        ("p.csv", 'Map of qubit to qpu\n\n"qubit", "qpu"\n"0", "1"\n# unused: 1\n2, 0.0\n3, 2\n'),
        ("p.csv", ",qubit,qpu\n0,0,1\n1,2,0\n2,3,2\n"),
        ("p.csv", "# qubit,qpu\n0.000e+00,1.000e+00\n2.000e+00,0.000e+00\n3E+00,2.000000\n"),
        ("p.csv", "qubit  qpu\n0  1\n2  0\n3  2\n"),
    ],
)
def test_files_as_people_save_them(tmp_path, name, content):
    assert read_content(tmp_path, name, content) == EXPECTED


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("p.json", "[0, true]", "entry 1 is True"),
        ("p.json", "[0, -1]", "entry 1 is -1"),
        ("p.json", "[0.5]", "entry 0 is 0.5"),
        ("p.json", "[NaN]", "entry 0 is nan"),
        ("p.json", '{"0": 1}', "expected a list"),
        ("p.json", "[0,\n1,,]", "line 2"),
        pytest.param("p.json", "[" * 100_000, "flat list", id="nesting"),
        pytest.param("p.json", str([0] * 300_000), "300,000 entries exceed", id="entries"),
        pytest.param("p.csv", "qubit,qpu\n" + "0,0\n" * 300_000, "300,000 entries", id="rows"),
        ("p.json", "[null]", "assigns no qubit"),
        ("p.csv", "0,1\n1,1\n", "header line"),
        ("p.csv", "title\nqubit,qpu\n0,1\n0,2\n", "line 4: qubit 0 has qpu = 2, and 1 earlier"),
        ("p.csv", "qubit;qpu\n1.000;1\n", "line 2: qubit = '1.000'"),
        ("p.csv", "qubit,qpu\n1,000,1\n", "line 2: expected 2 cells"),
        ("p.csv", "qubit,qpu\n#REF!,1\n1,1\n", "line 2: qubit = '#REF!'"),
        ("p.csv", "qubit,qpu\n1.5,1\n", "line 2: qubit = '1.5'"),
        ("p.csv", "qubit,qpu\n7\n", "line 2: expected 2 cells"),
        ("p.csv", "qubit,qpu\n999999999,1\n", "qubit = '999999999'"),
        ("p.csv", "qubit,qpu\n0,1\n".encode("utf-16"), "not UTF-8"),
        ("p.txt", "[0]", "ends in .json or .csv"),
    ],
)
def test_error_names_file_and_cause(tmp_path, name, content, message):
    with pytest.raises(InvalidInputError, match=f"{name}.*{message}"):
        read_content(tmp_path, name, content)


def test_oversized_file_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="exceeds the limit"):
        read_content(tmp_path, "p.json", b" " * (MAX_PARTITION_FILE_BYTES + 1))


@pytest.mark.parametrize("name", ["p.json", "p.csv"])
def test_written_file_reads_back(tmp_path, name):
    (tmp_path / name).write_text(format_partition_file(tmp_path / name, EXPECTED))
    assert read_partition_file(tmp_path / name) == EXPECTED


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    suffix=st.sampled_from([".csv", ".json"]), body=st.text('0123,;.-"\n\0 []nule#', max_size=30)
)
def test_any_text_gives_a_partition_or_an_input_error(tmp_path_factory, suffix, body):
    content = f"qubit,qpu\n{body}" if suffix == ".csv" else f"[{body}]"
    try:
        partition = read_content(tmp_path_factory.getbasetemp(), f"fuzzed{suffix}", content)
    except InvalidInputError as error:
        assert f"fuzzed{suffix}" in str(error)
    else:
        assert all(qpu is None or (type(qpu) is int and qpu >= 0) for qpu in partition)
