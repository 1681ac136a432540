"""How detectors, observables and measurement results follow from the stacked records of a batch.

The arrays of `readout.bin`:

    <kind>_offsets, <kind>_rows: a `SetTable` of record rows, for each of `SAMPLE_KINDS`, and for
        `checks`, the deterministic parities and the heralds of a circuit without observables.
    qpu_count: shape (1,).
    detector_qpus: int32: the QPU of each detector's last record. The hardware's heralds follow the
        input's detectors. They have `qpu_count` here, because they are no detection events.
    postselected_detectors: int32.
    reference_sample: uint8, one per measurement. Only for circuits without observables.
"""

from collections.abc import Callable, Sequence

import numpy as np

from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.decoding.bundles import check_version, create_bundle
from qpunet.simulation.decoding.packed_rows import (
    RecordBlocks,
    convert_to_bytes,
    transpose_parities,
)
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array, ArrayBundle
from qpunet.support.errors import InvalidInputError

SAMPLE_KINDS = ("detectors", "observables", "measurements")


def build_readout(
    circuit: Circuit,
    record_rows: Array,
    record_qpus: Array,
    qpu_count: int,
    postselected_detectors: Sequence[int] | str,
    get_reference_sample: Callable[[], Array],
    result_order: Array | None = None,
) -> dict[str, Array]:
    """Return the arrays of `readout.bin`.

    Args:
        circuit: the input circuit.
        record_rows: each output record's row in the stacked records.
        record_qpus: each output record's QPU. A record beyond those of `circuit` is a herald.
        postselected_detectors: detector indices, or "all".
        get_reference_sample: returns a noiseless shot's results, as bool of shape
            (measurement_count,). Called only if the circuit has no observable.
        result_order: the record of each reported measurement, which is also the order of the
            reference sample. The default is the order of execution.

    Raises:
        InvalidInputError: a postselected detector does not exist.
    """
    detectors, observables = (
        SetTable.from_sizes(np.diff(parities.offsets), parities.records)
        for parities in (circuit.detectors, circuit.observables)
    )
    measurements = np.arange(circuit.measurement_count) if result_order is None else result_order
    heralds = np.arange(circuit.output_record_count, len(record_qpus), dtype=np.int32)
    detector_qpus = _find_detector_qpus(detectors, record_qpus)
    tables = {
        "detectors": _append_singletons(detectors, heralds),
        "observables": observables,
        "measurements": SetTable.from_sizes(np.ones_like(measurements), measurements),
    }
    arrays = create_bundle(
        qpu_count=np.array([qpu_count]),
        detector_qpus=np.append(detector_qpus, np.full_like(heralds, qpu_count)),
        postselected_detectors=resolve_postselection(postselected_detectors, detectors.set_count),
    )
    if not observables.set_count:
        # Imported here because it loads Stim, which decoder nodes do not need.
        from qpunet.simulation.decoding.parity_checks import find_parity_checks

        tables["checks"] = _append_singletons(find_parity_checks(circuit), heralds)
        arrays["reference_sample"] = np.asarray(get_reference_sample(), np.uint8)
    for kind, table in tables.items():
        arrays[f"{kind}_offsets"] = table.offsets
        arrays[f"{kind}_rows"] = np.asarray(record_rows, np.int32)[table.elements]
    return arrays


def _append_singletons(table: SetTable, records: Array) -> SetTable:
    sizes = np.append(table.sizes, np.ones_like(records))
    return SetTable.from_sizes(sizes, np.append(table.elements, records))


def _find_detector_qpus(detectors: SetTable, record_qpus: Array) -> Array:
    last_records = np.full(detectors.set_count, -1, np.int32)
    np.maximum.at(last_records, detectors.list_rows(), detectors.elements)
    # A detector without records never fires, so any QPU may count it.
    return np.append(record_qpus, 0).astype(np.int32)[last_records]


def resolve_postselection(detectors: Sequence[int] | str, detector_count: int) -> Array:
    """Return the postselected detectors, or raise InvalidInputError if one does not exist."""
    if isinstance(detectors, str):
        return np.arange(detector_count, dtype=np.int32)
    for detector in detectors:
        if not 0 <= detector < detector_count:
            raise InvalidInputError(
                f"postselected_detectors has index {detector}, "
                f"but the circuit has {detector_count} detectors"
            )
    return np.array(detectors, np.int32)


def get_parities(readout: ArrayBundle, kind: str) -> SetTable:
    """Return the record rows of each bit of `kind`."""
    check_version(readout)
    return SetTable(readout[f"{kind}_offsets"], readout[f"{kind}_rows"])


def get_bit_count(readout: ArrayBundle, kind: str) -> int:
    """Return the number of bits in one shot of `kind`."""
    return get_parities(readout, kind).set_count


def extract_samples(
    readout: ArrayBundle,
    records: Array,
    shot_count: int,
    kind: str,
    reference_sample: Array | None = None,
) -> Array:
    """Return shots in Stim's b8 layout: uint8, shape (shot_count, ceil(bit_count / 8)).

    Args:
        records: uint64, shape (row_count, ceil(shot_count / 64)): flips against the reference.
        kind: one of `SAMPLE_KINDS`.
        reference_sample: bool, shape (measurement_count,). Required for measurements, unless the
            circuit has no observable.
    """
    if kind not in SAMPLE_KINDS:
        raise InvalidInputError(f"kind is {kind!r}, expected one of {SAMPLE_KINDS}")
    blocks, parities = RecordBlocks.from_rows(records, shot_count), get_parities(readout, kind)
    samples = convert_to_bytes(transpose_parities(blocks, parities, shot_count), parities.set_count)
    if kind == "measurements":
        reference = readout["reference_sample"] if reference_sample is None else reference_sample
        samples ^= np.packbits(reference, bitorder="little")
    return samples
