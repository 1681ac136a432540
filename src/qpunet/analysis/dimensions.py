"""Finds a sweep's independent dimensions from its configurations' parameters.

The sweep file cannot say: one `case` list may span several dimensions, `circuit.rounds` follows the
distance without being swept, and merged results have no sweep file.
"""

import functools
import itertools
from collections.abc import Sequence
from dataclasses import dataclass, field

from qpunet.analysis.rows import Row, identify_values
from qpunet.spec.configuration import GENERATOR_NAMES, Configuration
from qpunet.spec.parameters import get_parameters

DISTANCE_KEY = "circuit.distance"
SAMPLING_KEYS = ("seed", "shots", "max_errors", "batch_size", "estimate")
"""Prefixes of the keys that change how precisely a rate is known, and not the rate."""

DEFAULT_PARAMETERS = {
    key: value
    for key, value in get_parameters(
        Configuration.model_validate(
            {
                "circuit": {"generator": GENERATOR_NAMES[0], "distance": 3},
                "network": {"qpu_count": 1},
            }
        )
    ).items()
    if not key.startswith("circuit")
}

_KEY_PRECEDENCE = (
    DISTANCE_KEY,
    "circuit.noise",
    "link.",
    "qpu.",
    "label",
    "decoder",
    "plan.remote_gate",
    "plan.objective",
    "network.qpu_count",
    "plan.partition",
    "plan.file",
)
"""Of keys that vary together, the earliest names the dimension. `circuit` follows the distance."""


@dataclass
class Dimension:
    """Keys that vary together.

    Attributes:
        keys: the fewest keys whose values identify a position on the dimension.
        dependent_keys: further keys whose values follow from those.
        is_continuous: whether it is a physical quantity, such as a fidelity or a time.
    """

    keys: list[str]
    is_continuous: bool
    dependent_keys: list[str] = field(default_factory=list)

    @property
    def all_keys(self) -> list[str]:
        return [*self.keys, *self.dependent_keys]


class ParameterSpace:
    """The keys that vary among `rows`, and their dimensions.

    A key that follows only from several dimensions together, such as a partition file for each
    distance and label, is in `varying_keys` and in no dimension.
    """

    def __init__(self, rows: Sequence[Row], swept_keys: Sequence[str]) -> None:
        keys = list(dict.fromkeys(itertools.chain(swept_keys, *(row.parameters for row in rows))))
        values = zip(*(identify_values(row.parameters, keys) for row in rows), strict=True)
        self._columns = dict(zip(keys, values, strict=True))
        self.count_values = functools.cache(self._count_values)
        self.varying_keys = [
            key for key in keys if self.count_values(key) > 1 and key != "circuit.generator"
        ]
        for key in [key for key in self.varying_keys if key.endswith("digest")]:
            table = key.partition(".")[0]
            names = [name for name in self.varying_keys if name.startswith(table) and name != key]
            if self._is_determined(key, names):
                self.varying_keys.remove(key)
        self.dimensions = self._find_dimensions()

    @property
    def independent_keys(self) -> list[str]:
        """The keys that tell all configurations apart."""
        return [key for dimension in self.dimensions for key in dimension.keys]

    def find_continuous_key(self) -> str | None:
        """Return the key of the continuous dimension with the most values."""
        keys = [dimension.keys[0] for dimension in self.dimensions if dimension.is_continuous]
        return max(keys, key=self.count_values, default=None)

    def _count_values(self, *keys: str) -> int:
        """Return the number of distinct combinations of the values of `keys`."""
        return len(set(zip(*map(self._columns.__getitem__, keys), strict=True))) or 1

    def _is_continuous(self, key: str) -> bool:
        is_physical = not key.startswith(("plan.", *SAMPLING_KEYS))
        return is_physical and any(isinstance(value, float) for value in self._columns[key])

    def _is_determined(self, key: str, other_keys: Sequence[str]) -> bool:
        return self.count_values(key, *other_keys) == self.count_values(*other_keys)

    def _is_redundant(self, key: str, other_keys: Sequence[str]) -> bool:
        """Values on an irregular grid may determine anything, so they count only one to one."""
        if any(self._is_determined(key, [k]) and self._is_determined(k, [key]) for k in other_keys):
            return True
        if key in (DISTANCE_KEY, "circuit") or self._is_continuous(key):
            return False
        if not key.startswith(SAMPLING_KEYS):
            other_keys = [other for other in other_keys if not self._is_continuous(other)]
        return self._is_determined(key, other_keys)

    def _select_independent_keys(self) -> list[str]:
        keys = sorted(self.varying_keys, key=_get_precedence)
        axes = [key for key in keys if key == DISTANCE_KEY or self._is_continuous(key)]
        if "label" in keys and any(self._is_determined(axis, ["label"]) for axis in axes):
            keys.remove("label")  # It names points, not series.
        for key in keys[::-1]:
            if self._is_redundant(key, [other for other in keys if other != key]):
                keys.remove(key)
        return [key for key in self.varying_keys if key in keys]

    def _find_dimensions(self) -> list[Dimension]:
        dimensions: list[Dimension] = []
        options: list[Dimension] = []
        independent_keys = self._select_independent_keys()
        for key in independent_keys:
            dimension = Dimension([key], self._is_continuous(key))
            if dimension.is_continuous or key.startswith("circuit"):
                dimensions.append(dimension)
            elif partner := next((d for d in options if not self._is_product(key, d.keys)), None):
                partner.keys.append(key)
            else:
                dimensions.append(dimension)
                options.append(dimension)
        for key in self.varying_keys:
            owner = next((d for d in dimensions if self._is_determined(key, d.keys)), None)
            if owner and key not in independent_keys and not key.startswith(SAMPLING_KEYS):
                owner.dependent_keys.append(key)
        return dimensions

    def _is_product(self, key: str, other_keys: Sequence[str]) -> bool:
        full_count = self.count_values(key) * self.count_values(*other_keys)
        return self.count_values(key, *other_keys) == full_count


def _get_precedence(key: str) -> float:
    if key == "circuit":
        return 0.5
    matches = (index for index, prefix in enumerate(_KEY_PRECEDENCE) if key.startswith(prefix))
    return next(matches, len(_KEY_PRECEDENCE) + key.startswith(SAMPLING_KEYS))
