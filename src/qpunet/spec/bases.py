"""The basis that a circuit's name declares."""

import re

BASES = ("x", "z")
LETTER_PATTERN = r"(?<![a-z])([xz])(?![a-z])(?!(?<=\d.)\d)"
"""A lone x or z, as in `memory_x` or `Z_d5.stim`, but not in `3x3`."""

_END = r"(?:\.[a-z]+)?$"
# The letters of `x_bias`, `bias_x` and a final `x_noise` name the noise.
_DECLARATIONS = (
    rf"(?<![a-z])basis[-_= .]+{LETTER_PATTERN}(?![-_ ]bias{_END})",
    rf"(?<![a-z])mem(?:ory)?[-_= .]+{LETTER_PATTERN}(?![-_ ](?:bias|noise){_END})",
    rf"(?<!bias.)(?<!noise.){LETTER_PATTERN}[-_ ](?:basis|mem(?:ory)?)(?![a-z])",
)
_NOISE_PREFIX = re.compile(r"(bias(ed)?|noise)[-_= .]+$", re.IGNORECASE)
_NOISE_SUFFIX = re.compile(r"[-_ ](bias(?![-_= .]*[xyz\d])|noise(?![-_= .]*p?\d))", re.IGNORECASE)


def find_declared_letters(name: str) -> dict[int, str]:
    """Return the letters of `name` beside `basis`, `memory` or `mem`, by their offset."""
    matches = (m for pattern in _DECLARATIONS for m in re.finditer(pattern, name, re.IGNORECASE))
    return {match.start(1): match[1].lower() for match in matches}


def find_other_letters(name: str) -> dict[int, str]:
    """Return the lone letters of `name` that no neighbouring `bias` or `noise` explains."""
    return {
        match.start(): match[1].lower()
        for match in re.finditer(LETTER_PATTERN, name, re.IGNORECASE)
        if not _NOISE_PREFIX.search(name[: match.start()])
        and not _NOISE_SUFFIX.match(name, match.end())
    }


def read_declared_basis(name: str) -> str | None:
    """Return the basis of a name like `memory_x` or `z_basis`, unless it declares both or none."""
    letters = set(find_declared_letters(name).values())
    return letters.pop() if len(letters) == 1 else None


def read_format_1_basis(name: str) -> str | None:
    """Return the basis of a result that has no `circuit.basis`, where `d5_X.stim` also gave one."""
    letters = set((find_declared_letters(name) or find_other_letters(name)).values())
    return letters.pop() if len(letters) == 1 else None
