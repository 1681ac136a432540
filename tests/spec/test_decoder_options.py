import pytest

from qpunet import Sweep
from qpunet.spec.decoder_options import DEFAULT_OPTIONS, DecoderOptions
from qpunet.support.errors import InvalidInputError

SETTINGS = {
    "circuit": {"generator": "repetition_code:memory", "distance": 3},
    "network": {"qpu_count": 2},
}


def test_every_option_belongs_to_a_decoder():
    assert set().union(*DEFAULT_OPTIONS.values()) == set(DecoderOptions.model_fields)


def test_option_can_be_swept():
    sweep = Sweep(
        SETTINGS
        | {"decoder": "BPOSD", "decoder_options": {"osd_method": "OSD_CS"}}
        | {"sweep": {"decoder_options.osd_order": [0, 40]}}
    )
    assert [c.decoder_options.model_dump() for c in sweep.configurations] == [
        {"osd_method": "osd_cs", "osd_order": order} for order in (0, 40)
    ]


@pytest.mark.parametrize(
    ("decoder", "options", "message"),
    [
        ("auto", {"max_iter": 5}, 'max_iter = 5 is no option of decoder "auto", which takes none'),
        ("bplsd", {"osd_order": 5}, "which takes .*lsd_order"),
        ("bposd", {"max_iters": 5}, "did you mean 'decoder_options.max_iter'"),
        ("bposd", {"max_iter": True}, "decoder_options.max_iter = True"),
        (
            "bposd",
            {"osd_order": 40},
            'osd_order = 40 exceeds 15, which requires osd_method = "osd_cs"',
        ),
        ("relay-bp", {"gamma_dist_interval": [0.5, 0.1]}, "low < high"),
        ("bposd", {"max_iter": -1}, "decoder_options.max_iter = -1"),
        ("bp-ensemble", {"ms_scaling_factor": 0}, "ms_scaling_factor = 0.0: .* above 0"),
        ("bp-ensemble", {"gamma_dist_interval": [0, 1]}, "above -1 and below 1"),
        ("bp-ensemble", {"pre_iter": 0}, "pre_iter = 0: .* above 0"),
        ("tesseract", {"detectors": "some"}, "expected one of auto, all, connected"),
    ],
)
def test_invalid_option_is_named(decoder, options, message):
    with pytest.raises(InvalidInputError, match=message):
        Sweep(SETTINGS | {"decoder": decoder, "decoder_options": options})
