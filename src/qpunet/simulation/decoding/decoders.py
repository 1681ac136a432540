"""The decoders, behind one interface."""

from collections.abc import Callable

from qpunet.simulation.decoding import libraries
from qpunet.simulation.decoding.bundles import Predict, decode_text, get_options
from qpunet.simulation.decoding.correlated.matcher import CorrelatedMatcher
from qpunet.simulation.decoding.ensemble.decoder import BpEnsemble
from qpunet.simulation.decoding.frozen_imports import use_frozen_imports
from qpunet.simulation.decoding.matching import Matcher
from qpunet.simulation.decoding.plugins import find_plugin, load_plugin
from qpunet.simulation.decoding.syndrome_cache import MAX_NODE_COUNT, SyndromeCache
from qpunet.spec.optional_decoders import OPTIONAL_MODULES, list_optional_decoders
from qpunet.support.arrays import ArrayBundle
from qpunet.support.errors import RefusalError


def load_decoder(model: ArrayBundle, observable_count: int) -> Predict | None:
    """Return the decoder of a `decoder.bin`, or None if it never predicts a flip."""
    name, _, plugin_name = (full_name := decode_text(model["decoder"])).partition(":")
    node_count = len(model["node_detectors"])
    with use_frozen_imports(full_name):
        if plugin_name:
            # A plug-in may keep state, or predict a flip without a defect, so it sees every shot.
            return load_plugin(plugin_name, model, observable_count)
        if not node_count:
            return None
        predict = _LOADERS[name](model, observable_count)
    if node_count > MAX_NODE_COUNT:
        return predict
    return SyndromeCache(predict, _count_words(node_count), _count_words(observable_count)).predict


def create_refusal(decoder_name: str, error: Exception) -> RefusalError:
    """Return the refusal of a model that made a decoder or its builder raise `error`."""
    cause = str(error).splitlines()[0].rstrip(".")
    return RefusalError(
        f'decoder "{decoder_name}" cannot represent the error model: {cause}; use decoder = "auto"'
    )


def check_installed(model: ArrayBundle) -> None:
    """Raise `RefusalError` unless this machine can load the model's decoder."""
    name, _, plugin_name = decode_text(model["decoder"]).partition(":")
    if plugin_name:
        find_plugin(plugin_name)
    elif name in OPTIONAL_MODULES and name not in list_optional_decoders():
        raise RefusalError(
            f'decoder "{name}" is not installed; install "qpunet[{name}]" on every host, '
            'or use decoder = "auto"'
        )
    elif name == "chromobius":  # Only the library knows all of its conditions on a model.
        try:
            with use_frozen_imports(name):
                libraries.load_chromobius(model, 0)
        except ValueError as error:
            raise create_refusal(name, error) from error


def _count_words(bit_count: int) -> int:
    return -(-bit_count // 64)


def _load_matcher(model: ArrayBundle, _observable_count: int) -> Predict:
    matcher = Matcher(model)
    return lambda syndromes: matcher.decode_syndromes(syndromes)[0]


def _load_correlated_matcher(model: ArrayBundle, _observable_count: int) -> Predict:
    return CorrelatedMatcher(model).predict


def _load_bp_ensemble(model: ArrayBundle, _observable_count: int) -> Predict:
    return BpEnsemble(model, get_options(model)).predict


_LOADERS: dict[str, Callable[[ArrayBundle, int], Predict]] = {
    "matching": _load_matcher,
    "matching-correlated": _load_correlated_matcher,
    "pymatching": libraries.load_pymatching,
    "pymatching-correlated": libraries.load_correlated_pymatching,
    "bp-ensemble": _load_bp_ensemble,
    "bposd": libraries.load_bposd,
    "bplsd": libraries.load_bplsd,
    "relay-bp": libraries.load_relay_bp,
    "tesseract": libraries.load_tesseract,
    "chromobius": libraries.load_chromobius,
}
