import numpy as np
import pytest

from qpunet.support.arrays import map_arrays, pack_arrays, unpack_arrays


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
