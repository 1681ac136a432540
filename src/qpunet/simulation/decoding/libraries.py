"""The decoders of other packages. Each loader imports its package, and returns a `Predict`."""

from collections.abc import Callable
from typing import Any

import numpy as np

from qpunet.simulation.decoding.bundles import Predict, get_options, load_error_model
from qpunet.simulation.decoding.packed_rows import convert_to_bytes, convert_to_words, unpack_mask
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array, ArrayBundle

MAX_SWEEP_COLUMNS = 1 << 13
"""ldpc's combination sweep (OSD-CS) takes memory and time quadratic in the number of columns."""


def _wrap_pymatching(matching: Any, observable_count: int, *, is_correlated: bool) -> Predict:
    def predict(syndromes: Array) -> Array:
        flips = matching.decode_batch(
            convert_to_bytes(syndromes, matching.num_detectors),
            bit_packed_shots=True,
            bit_packed_predictions=True,
            enable_correlations=is_correlated,
        )
        return convert_to_words(flips, observable_count)

    return predict


def load_pymatching(model: ArrayBundle, observable_count: int) -> Predict:
    from qpunet.simulation.decoding.matching.fallback import build_pymatching

    edges = model["edge_nodes"], model["edge_weights"], model["edge_observables"]
    matching = build_pymatching(len(model["node_detectors"]), *edges)
    return _wrap_pymatching(matching, observable_count, is_correlated=False)


def load_correlated_pymatching(model: ArrayBundle, observable_count: int) -> Predict:
    from pymatching import Matching

    matching = Matching.from_detector_error_model(load_error_model(model), enable_correlations=True)
    return _wrap_pymatching(matching, observable_count, is_correlated=True)


def load_chromobius(model: ArrayBundle, observable_count: int) -> Predict:
    import chromobius

    decode = chromobius.compile_decoder_for_dem(
        load_error_model(model)
    ).predict_obs_flips_from_dets_bit_packed
    node_count = len(model["node_detectors"])
    return lambda syndromes: convert_to_words(
        decode(convert_to_bytes(syndromes, node_count)), observable_count
    )


def _get_columns(model: ArrayBundle) -> SetTable:
    return SetTable(model["column_offsets"], model["column_nodes"])


def _build_matrix(model: ArrayBundle) -> Any:
    return _get_columns(model).to_matrix(len(model["node_detectors"])).T


def _get_library_options(model: ArrayBundle) -> dict[str, Any]:
    return {key: value for key, value in get_options(model).items() if key != "detectors"}


def _wrap_shot_decoder(model: ArrayBundle, find_faults: Callable[[Array], Any]) -> Predict:
    """`find_faults` maps one uint8 syndrome to a mask or a list of columns."""
    observables, node_count = model["column_observables"], len(model["node_detectors"])

    def predict(syndromes: Array) -> Array:
        flips = np.zeros((len(syndromes), observables.shape[1]), np.uint64)
        for shot in np.flatnonzero(syndromes.any(axis=1)):
            faults = find_faults(unpack_mask(syndromes[shot], node_count).view(np.uint8))
            flips[shot] = np.bitwise_xor.reduce(observables[faults])
        return flips

    return predict


def _load_ldpc(decoder_class: Any, model: ArrayBundle, options: dict[str, Any]) -> Predict:
    probabilities = model["column_probabilities"].tolist()
    decoder = decoder_class(_build_matrix(model), error_channel=probabilities, **options)

    def find_faults(syndrome: Array) -> Any:
        if options["schedule"] == "serial_relative":  # Its order would carry over between shots.
            decoder.serial_schedule_order = list(range(len(probabilities)))
        return decoder.decode(syndrome) != 0

    return _wrap_shot_decoder(model, find_faults)


def _limit_order(model: ArrayBundle, order: int) -> int:
    """The order counts columns outside a basis, and ldpc does not check that it has so many."""
    return min(order, max(len(model["column_probabilities"]) - len(model["node_detectors"]), 0))


def load_bposd(model: ArrayBundle, _observable_count: int) -> Predict:
    from ldpc.bposd_decoder import BpOsdDecoder

    options = _get_library_options(model)
    if options["osd_method"] == "auto":
        is_narrow = len(model["column_probabilities"]) <= MAX_SWEEP_COLUMNS
        options["osd_method"] = "osd_cs" if is_narrow else "osd_e"
    order = 0 if options["osd_method"] == "osd_0" else _limit_order(model, options["osd_order"])
    return _load_ldpc(BpOsdDecoder, model, options | {"osd_order": order})


def load_bplsd(model: ArrayBundle, _observable_count: int) -> Predict:
    from ldpc.bplsd_decoder import BpLsdDecoder

    options = _get_library_options(model)
    # ldpc's combination sweep writes out of bounds in a cluster that is smaller than the order.
    return _load_ldpc(BpLsdDecoder, model, options | {"lsd_method": "lsd_e"})


def load_relay_bp(model: ArrayBundle, _observable_count: int) -> Predict:
    from relay_bp import RelayDecoderF32

    options, probabilities = _get_library_options(model), model["column_probabilities"]
    # The library's own strengths come from a generator whose state carries over between shots.
    low, high = options.pop("gamma_dist_interval")
    shape = (options["num_sets"] + 1, len(probabilities))
    strengths = np.random.Generator(np.random.PCG64(0)).uniform(low, high, shape)
    decoder = RelayDecoderF32(
        _build_matrix(model).tocsr(), probabilities, explicit_gammas=strengths, **options
    )
    return _wrap_shot_decoder(model, lambda syndrome: decoder.decode(syndrome) != 0)


def load_tesseract(model: ArrayBundle, _observable_count: int) -> Predict:
    import stim
    from tesseract_decoder import tesseract, utils

    options, columns = _get_library_options(model), _get_columns(model)
    error_model = stim.DetectorErrorModel(
        "\n".join(
            f"error({probability!r}) {' '.join(f'D{node}' for node in columns.get_set(column))}"
            for column, probability in enumerate(model["column_probabilities"].tolist())
        )
    )
    orders = utils.build_det_orders(error_model, options.pop("num_det_orders"), seed=0)
    decoder = tesseract.TesseractConfig(
        dem=error_model, merge_errors=False, det_orders=orders, **options
    ).compile_decoder()
    return _wrap_shot_decoder(model, lambda syndrome: decoder.decode_to_errors(syndrome != 0))
