"""The decoders of other packages. Each loader imports its package, and returns a `Predict`."""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import numpy as np

from qpunet.simulation.decoding.bundles import Predict, get_options, load_error_model
from qpunet.simulation.decoding.packed_rows import convert_to_bytes, convert_to_words
from qpunet.support.arrays import Array, ArrayBundle

if TYPE_CHECKING:
    from qpunet.simulation.decoding.erasure_elimination import CheckMatrix, FindFaults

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


def _get_library_options(model: ArrayBundle) -> dict[str, Any]:
    return {key: value for key, value in get_options(model).items() if key != "detectors"}


def _wrap_library(model: ArrayBundle, create: Callable[[CheckMatrix], FindFaults]) -> Predict:
    # That module imports Stim, which a node that only matches does not load.
    from qpunet.simulation.decoding.erasure_elimination import wrap_library

    return wrap_library(model, create)


def _create_ldpc(decoder_class: Any, matrix: CheckMatrix, options: dict[str, Any]) -> FindFaults:
    decoder = decoder_class(matrix.to_sparse(), error_channel=matrix.priors.tolist(), **options)

    def find_faults(syndrome: Array) -> Any:
        if options["schedule"] == "serial_relative":  # Its order would carry over between shots.
            decoder.serial_schedule_order = list(range(len(matrix.priors)))
        return decoder.decode(syndrome) != 0

    return find_faults


def load_bposd(model: ArrayBundle, _observable_count: int) -> Predict:
    from ldpc.bposd_decoder import BpOsdDecoder

    options = _get_library_options(model)
    if options["osd_method"] == "auto":
        is_narrow = len(model["column_probabilities"]) <= MAX_SWEEP_COLUMNS
        options["osd_method"] = "osd_cs" if is_narrow else "osd_e"
    order = 0 if options["osd_method"] == "osd_0" else options["osd_order"]

    def create(matrix: CheckMatrix) -> FindFaults:
        # The order counts columns outside a basis, and ldpc does not check that it has so many.
        max_order = max(len(matrix.priors) - matrix.row_count, 0)
        return _create_ldpc(BpOsdDecoder, matrix, options | {"osd_order": min(order, max_order)})

    return _wrap_library(model, create)


def load_bplsd(model: ArrayBundle, _observable_count: int) -> Predict:
    from ldpc.bplsd_decoder import BpLsdDecoder

    # ldpc's combination sweep writes out of bounds in a cluster that is smaller than the order.
    options = _get_library_options(model) | {"lsd_method": "lsd_e"}
    return _wrap_library(model, lambda matrix: _create_ldpc(BpLsdDecoder, matrix, options))


def load_relay_bp(model: ArrayBundle, _observable_count: int) -> Predict:
    from relay_bp import RelayDecoderF32

    options = _get_library_options(model)
    # The library's own strengths come from a generator whose state carries over between shots.
    low, high = options.pop("gamma_dist_interval")
    shape = (options["num_sets"] + 1, len(model["column_probabilities"]))
    strengths = np.random.Generator(np.random.PCG64(0)).uniform(low, high, shape)

    def create(matrix: CheckMatrix) -> FindFaults:
        gammas, checks = strengths[:, : len(matrix.priors)].copy(), matrix.to_sparse().tocsr()
        decoder = RelayDecoderF32(checks, matrix.priors, explicit_gammas=gammas, **options)
        return lambda syndrome: decoder.decode(syndrome) != 0

    return _wrap_library(model, create)


def _format_errors(matrix: CheckMatrix) -> str:
    """Return `matrix` as the text of a detector error model, with one string for each value."""
    priors, indices = np.unique(matrix.priors, return_inverse=True)
    errors = np.array([f"\nerror({prior!r})" for prior in priors.tolist()], object)
    targets = np.array([f" D{row}" for row in range(matrix.row_count)], object)
    offsets, rows = matrix.columns
    return "".join(np.insert(targets[rows], offsets[:-1], errors[indices]).tolist())


def load_tesseract(model: ArrayBundle, _observable_count: int) -> Predict:
    import stim
    from tesseract_decoder import tesseract, utils

    options = _get_library_options(model)
    order_count = options.pop("num_det_orders")

    def create(matrix: CheckMatrix) -> FindFaults:
        error_model = stim.DetectorErrorModel(_format_errors(matrix))
        orders = utils.build_det_orders(error_model, order_count, seed=0)
        decoder = tesseract.TesseractConfig(
            dem=error_model, merge_errors=False, det_orders=orders, **options
        ).compile_decoder()
        return lambda syndrome: decoder.decode_to_errors(syndrome != 0)

    return _wrap_library(model, create)
