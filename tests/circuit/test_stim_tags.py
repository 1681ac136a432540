"""Tags and spellings that Stim's own parser refuses, or allocates memory for without bound."""

import subprocess
import sys

import stim

from qpunet.simulation.circuit.alternation import alternate_rounds
from qpunet.simulation.decoding.stim_models import is_decomposable

TRUNCATION_SCRIPT = r"""
import contextlib, resource, psutil
from qpunet.simulation.circuit.alternation import alternate_rounds
from qpunet.simulation.circuit.annotations import read_annotations
from qpunet.simulation.circuit.noise_model import add_noise
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.stim_models import build_plugin_model, is_decomposable
from qpunet.support.errors import InvalidInputError

limit = psutil.Process().memory_info().vms + (256 << 20)
resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
for text in ("H[abc", "H[", "H 0\nREPEAT[a", "REPEAT 2 { H[a#", "H[a] 0\nX[b\\C", "H[a\0"):
    for read_text in (parse_circuit, read_annotations, alternate_rounds, lambda t: add_noise(t, 0)):
        try:
            read_text(text)
        except InvalidInputError as error:
            assert str(error).startswith("line "), error
        else:
            raise AssertionError(text)
    is_decomposable(text)  # Its answer is defined only for valid text.
    with contextlib.suppress(ValueError):
        raise AssertionError(build_plugin_model(text))
"""


def test_text_that_ends_inside_a_tag_is_refused_within_bounded_memory():
    subprocess.run([sys.executable, "-c", TRUNCATION_SCRIPT], check=True)


def test_tags_and_letter_case_do_not_change_what_stim_decides():
    text = str(stim.Circuit.generated("repetition_code:memory", distance=3, rounds=4))
    tagged_text = text.replace("CX", r"CX[C:\gates]")
    assert all(map(is_decomposable, (text, text.upper(), tagged_text)))
    assert alternate_rounds(tagged_text) == alternate_rounds(text).replace("CX", r"CX[C:\gates]")
