"""The decoders' names, and the table `[decoder_options]`. An option has its library's name."""

from typing import Annotated, Any, Literal, get_args

from pydantic import (
    AfterValidator,
    BeforeValidator,
    Field,
    SerializerFunctionWrapHandler,
    model_serializer,
)

from qpunet.spec.optional_decoders import PLUGIN_PREFIX as PLUGIN_PREFIX
from qpunet.spec.validation import NOT_BOOLEAN, FrozenModel, match_choice

_BP_DEFAULTS = {
    "detectors": "auto",
    "bp_method": "minimum_sum",
    "ms_scaling_factor": 0.625,
    "schedule": "serial",
    "max_iter": 10,
}
_RELAY_DEFAULTS = {
    "detectors": "auto",
    "gamma0": 0.1,
    "gamma_dist_interval": (-0.24, 0.66),
    "stop_nconv": 5,
}
_MAX_EXHAUSTIVE_ORDER = 15
_UNLIMITED_BEAM = 65_535
DEFAULT_OPTIONS: dict[str, dict[str, Any]] = {
    "auto": {},
    "matching": {},
    "matching-correlated": {},
    "pymatching": {},
    "pymatching-correlated": {},
    "bp-ensemble": {
        **_RELAY_DEFAULTS,
        "ms_scaling_factor": 0.875,
        "pre_iter": 10,
        "num_sets": 12,
        "set_max_iter": 15,
        "stop_nconv": "auto",
    },
    "bposd": _BP_DEFAULTS | {"detectors": "all", "osd_method": "auto", "osd_order": 7},
    "bplsd": _BP_DEFAULTS | {"lsd_order": 0},
    "relay-bp": _RELAY_DEFAULTS | {"pre_iter": 80, "num_sets": 60, "set_max_iter": 60},
    "tesseract": {
        "detectors": "auto",
        "det_beam": 5,
        "beam_climbing": False,
        "no_revisit_dets": True,
        "pqlimit": 200_000,
        "num_det_orders": 1,
        "det_penalty": 0.0,
    },
    "chromobius": {},
    "none": {},
}
"""By decoder, the options that it takes."""

DECODERS_WITHOUT_HERALDS = ("matching", "pymatching", "chromobius", "none")
"""They treat an erasure as unannounced noise."""
DECODER_NAMES = tuple(DEFAULT_OPTIONS)

_ALIASES = {
    "ms": "minimum_sum",
    "min_sum": "minimum_sum",
    "ps": "product_sum",
    "prod_sum": "product_sum",
    "osd0": "osd_0",
    "exhaustive": "osd_e",
    "cs": "osd_cs",
    "combination_sweep": "osd_cs",
}
"""Other spellings that ldpc accepts."""


def _check_interval(interval: tuple[float, float]) -> tuple[float, float]:
    if interval[0] >= interval[1]:
        raise ValueError("expected [low, high] with low < high")
    return interval


def _match_literal(literal: Any) -> Any:
    def match_value(value: object) -> str:
        spelling = str(value).strip().lower().replace(" ", "_").replace("-", "_")
        return match_choice(_ALIASES.get(spelling, spelling), get_args(literal))

    return BeforeValidator(match_value)


def _find_ensemble_bounds(key: str, value: Any) -> str | None:
    """Return the range that the fixed-point kernels need, if `value` is outside it."""
    if key == "ms_scaling_factor" and not 0 < value <= 1:
        return "above 0 and at most 1"
    if key.startswith("gamma") and max(map(abs, value if key != "gamma0" else [value])) >= 1:
        return "above -1 and below 1"
    return "above 0" if key in ("pre_iter", "set_max_iter", "stop_nconv") and not value else None


def _drop_auto(value: object) -> object:
    return None if str(value).strip().lower() == "auto" else value


_Detectors = Literal["auto", "all", "connected"]
_BpMethod = Literal["minimum_sum", "product_sum"]
_Schedule = Literal["serial", "parallel", "serial_relative"]
_OsdMethod = Literal["auto", "osd_0", "osd_e", "osd_cs"]
_Count = Annotated[int, Field(ge=0, le=1_000_000), NOT_BOOLEAN]
_MemoryStrength = Annotated[float, Field(ge=-10, le=10), NOT_BOOLEAN]
_Flag = Annotated[bool, Field(strict=True)]


class DecoderOptions(FrozenModel):
    """The options of every decoder. None keeps the decoder's default, and is not serialized."""

    detectors: Annotated[_Detectors, _match_literal(_Detectors)] | None = None
    bp_method: Annotated[_BpMethod, _match_literal(_BpMethod)] | None = None
    ms_scaling_factor: Annotated[float, Field(ge=0, le=10), NOT_BOOLEAN] | None = None
    schedule: Annotated[_Schedule, _match_literal(_Schedule)] | None = None
    max_iter: _Count | None = None
    osd_method: Annotated[_OsdMethod, _match_literal(_OsdMethod)] | None = None
    osd_order: Annotated[int, Field(ge=0, le=1000), NOT_BOOLEAN] | None = None
    lsd_order: Annotated[int, Field(ge=0, le=_MAX_EXHAUSTIVE_ORDER), NOT_BOOLEAN] | None = None
    gamma0: _MemoryStrength | None = None
    gamma_dist_interval: (
        Annotated[tuple[_MemoryStrength, _MemoryStrength], AfterValidator(_check_interval)] | None
    ) = None
    pre_iter: _Count | None = None
    num_sets: Annotated[int, Field(ge=0, le=1000), NOT_BOOLEAN] | None = None
    set_max_iter: _Count | None = None
    stop_nconv: Annotated[_Count | None, BeforeValidator(_drop_auto)] = None
    det_beam: Annotated[int, Field(ge=0, le=_UNLIMITED_BEAM), NOT_BOOLEAN] | None = None
    beam_climbing: _Flag | None = None
    no_revisit_dets: _Flag | None = None
    pqlimit: Annotated[int, Field(ge=1, le=10_000_000), NOT_BOOLEAN] | None = None
    num_det_orders: Annotated[int, Field(ge=1, le=100), NOT_BOOLEAN] | None = None
    det_penalty: Annotated[float, Field(ge=0, le=1000), NOT_BOOLEAN] | None = None

    @model_serializer(mode="wrap")
    def _omit_defaults(self, serialize: SerializerFunctionWrapHandler) -> dict[str, Any]:
        return {key: value for key, value in serialize(self).items() if value is not None}

    def check_decoder(self, decoder_name: str) -> None:
        """Raise `ValueError` unless `decoder_name` takes every option that is set."""
        known_keys = DEFAULT_OPTIONS.get(decoder_name, {})
        for key, value in self.model_dump().items():
            if key not in known_keys:
                raise ValueError(
                    f'decoder_options.{key} = {value!r} is no option of decoder "{decoder_name}", '
                    f"which takes {', '.join(known_keys) or 'none'}"
                )
            if decoder_name == "bp-ensemble" and (bounds := _find_ensemble_bounds(key, value)):
                raise ValueError(
                    f'decoder_options.{key} = {value!r}: "bp-ensemble" expects a value {bounds}'
                )
        if (self.osd_order or 0) > _MAX_EXHAUSTIVE_ORDER and self.osd_method != "osd_cs":
            raise ValueError(
                f"decoder_options.osd_order = {self.osd_order} exceeds {_MAX_EXHAUSTIVE_ORDER}, "
                'which requires osd_method = "osd_cs"'
            )

    def resolve_values(self, decoder_name: str) -> dict[str, Any]:
        """Return the value of every option of `decoder_name`."""
        return DEFAULT_OPTIONS.get(decoder_name, {}) | self.model_dump()
