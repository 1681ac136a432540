import numpy as np
import psutil
import pytest

from qpunet.support.arrays import map_arrays, pack_arrays, unpack_arrays, write_arrays


@pytest.mark.parametrize(("size", "alignment"), [(0, 64), (3 << 20, 64), (9_000_001, 2 << 20)])
def test_a_written_bundle_is_the_packed_one_and_its_padding(tmp_path, size, alignment):
    values = np.random.default_rng(0).integers(0, 256, size, np.uint8)
    arrays = {"first": values[:5], "empty": values[:0], "large": values, "last": np.arange(3)}
    with (tmp_path / "bundle").open("wb") as file:
        write_arrays(file, arrays)
    packed = pack_arrays(arrays)
    assert (tmp_path / "bundle").read_bytes() == packed + bytes(-len(packed) % alignment)


def test_bundle_round_trips_through_a_file(tmp_path):
    arrays = {
        "rows": np.array([(1, [2.5, 3])], [("index", "i2"), ("values", "f8", 2)]),
        "strided": np.arange(12).reshape(3, 4).T,
        "scalar": np.array(7),
        "empty": np.zeros((0, 3)),
    }
    (tmp_path / "bundle").write_bytes(pack_arrays(arrays))
    mapped = map_arrays(tmp_path / "bundle")
    assert mapped.keys() == arrays.keys()
    for name, expected in arrays.items():
        np.testing.assert_array_equal(mapped[name], expected, strict=True)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [(b"QPUNETA1", b"QPUNETA9", "expected"), (b'"<i8"', b'"|O" ', "pointers")],
)
def test_foreign_bundle_is_rejected(old, new, message):
    with pytest.raises(ValueError, match=message):
        unpack_arrays(bytearray(pack_arrays({"values": np.arange(3)}).replace(old, new)))


def test_a_mapped_file_holds_no_descriptor_and_is_unmapped_with_its_last_array(tmp_path):
    (path := tmp_path / "arrays.bin").write_bytes(pack_arrays({"values": np.arange(5)}))
    process = psutil.Process()
    values = map_arrays(path)["values"][1:]
    assert values.tolist() == [1, 2, 3, 4]
    assert str(path) not in [file.path for file in process.open_files()]
    assert str(path) in [mapping.path for mapping in process.memory_maps()]
    del values
    assert str(path) not in [mapping.path for mapping in process.memory_maps()]
