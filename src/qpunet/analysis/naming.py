"""Chooses the keys and the text that tell rows or lists of rows apart. No figure depends on it."""

import itertools
import re
from collections.abc import Iterable, Sequence

from qpunet.analysis.formatting import format_list, format_parameter, shorten_key
from qpunet.analysis.keys import (
    BASIS_KEY,
    DIGEST_KEYS,
    SAMPLING_KEYS,
    SERIES_KEY,
    USED_DECODER_KEY,
    VARIANT_KEY,
)
from qpunet.analysis.rows import Row, is_function

_NUMBER = re.compile(r"(\d+(?:\.\d+)?(?:e-\d+)?)")


def split_numbers(name: str) -> list[str]:
    """Return the parts of `name`. Those at odd indices are numbers."""
    return _NUMBER.split(name)


def get_natural_order(text: str) -> list[str | float]:
    """Return a sort key under which `d=9` precedes `d=11`."""
    return [float(part) if i % 2 else part for i, part in enumerate(split_numbers(text))]


def list_varying_keys(rows: Sequence[Row]) -> list[str]:
    """Return the parameter keys in which `rows` differ, without those that repeat another key."""
    if not rows:
        return []
    first, all_keys = rows[0].parameters, set[str]().union(*(row.parameters for row in rows))
    common_keys = all_keys.intersection(*(row.parameters for row in rows))
    keys = [*filter(common_keys.__contains__, first), *sorted(all_keys - common_keys)]
    columns = zip(*([*map(row.parameters.get, keys)] for row in rows), strict=True)
    keys = [
        k for k, column in zip(keys, columns, strict=True) if column.count(column[0]) < len(rows)
    ]
    hidden = {"circuit.generator", SERIES_KEY, *SAMPLING_KEYS}
    if is_function((row.parameters["circuit"], row.parameters[BASIS_KEY]) for row in rows):
        hidden.add(BASIS_KEY)
    if len({row.settings["seed"] for row in rows} - {None}) > 1:
        hidden.remove("seed")
    decoders = {
        (r.parameters["decoder"], r.parameters[USED_DECODER_KEY]) for r in rows if r.routing
    }
    if len({used for _, used in decoders}) < 2 or all(name == used for name, used in decoders):
        hidden.add(USED_DECODER_KEY)
    for name_key, digest_key in DIGEST_KEYS.items():
        names = [k for k in keys if k.startswith((name_key, VARIANT_KEY)) and k != digest_key]
        if digest_key in keys and is_function(
            (str([row.parameters.get(k) for k in names]), row.settings[digest_key]) for row in rows
        ):
            hidden.add(digest_key)
    return [key for key in keys if key not in hidden]


def summarize_values(rows: Iterable[Row], key: str) -> str:
    """Return the values of `key`, such as `3/5/7`. `d3.stim` and `d5.stim` become `d*.stim`."""
    values = (value for value, _ in itertools.groupby(row.parameters.get(key) for row in rows))
    texts = list(dict.fromkeys(format_parameter(key, value) for value in values))
    if key in DIGEST_KEYS and len(texts) > 1:
        names = [*map(split_numbers, texts)]
        if all(name[::2] == names[0][::2] for name in names):
            columns = zip(*names, strict=True)
            return "".join(parts[0] if len(set(parts)) == 1 else "*" for parts in columns)
    return format_list(texts, "/")


def format_indices(rows: Iterable[Row]) -> str:
    """Return a text such as `#0, #3`."""
    return format_list([f"#{row.index}" for row in rows])


def describe_rows(rows: Sequence[Row], keys: Iterable[str]) -> str:
    """Return `key=values` for those of `keys` that have a value in `rows`."""
    return ", ".join(
        f"{shorten_key(key)}={summarize_values(rows, key)}"
        for key in keys
        if any(row.parameters.get(key) is not None for row in rows)
    )
