"""Compares the cuts of a sweep.

Rows are ranked within a group, which has one engine, one circuit and one set of hardware values. A
row on one QPU is an uncut reference if its circuit is also cut, and is then outside every ranking.

Each network has its own group if all networks ran the same options, and otherwise they share one.

A cut's `uncut` reference is a one-QPU row with its circuit and `[qpu]` values, and with its
`qpu.override` or else none. If all QPUs of the cut have the same values, a row with those values is
preferred to one without the override. A refused or failed row is the reference only if there is no
other. A one-QPU row that is no cut's reference is listed once, with the values in which it differs,
and is not plotted.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

from qpunet.analysis.axes import build_axes
from qpunet.analysis.bases import Combination
from qpunet.analysis.formatting import describe_parameters, format_list, format_parameter
from qpunet.analysis.keys import (
    DEFAULT_PARAMETERS,
    DIGEST_KEYS,
    ENGINE_KEY,
    PLANNING_PREFIXES,
    SAMPLING_KEYS,
    SERIES_KEY,
    USED_DECODER_KEY,
)
from qpunet.analysis.naming import format_indices, list_varying_keys
from qpunet.analysis.ranking import rank_group
from qpunet.analysis.rows import (
    Row,
    get_own_estimate,
    group_by,
    group_rows,
    has_erasures,
    is_function,
)
from qpunet.analysis.saturation import get_displayed_points
from qpunet.spec.aliases import Document
from qpunet.spec.configuration import MAX_QPU_SIZE
from qpunet.spec.decoder_options import DECODERS_WITHOUT_HERALDS
from qpunet.spec.estimates import CONFLICT

_ALTERNATION_KEY = "circuit.alternate_rounds"
_OPTION_PREFIXES = (
    *PLANNING_PREFIXES,
    *("label", "decoder", USED_DECODER_KEY, "link.borrow_depth", _ALTERNATION_KEY),
)
_CUT_PREFIXES = (*_OPTION_PREFIXES, "network.")
_CIRCUIT_PREFIXES = ("circuit", ENGINE_KEY)
REFERENCE_IGNORED_PREFIXES = (*PLANNING_PREFIXES, "network.", "link.")
_OVERRIDE_KEY = "qpu.override"
_COUNT_KEYS = ("requested_shots", "committed_shots", "discards", "errors")


def is_appended_reference(row: Row) -> bool:
    """Return whether `row` has the network of the configurations that `uncut_reference` appends."""
    network = row.settings["network.qpu_count"], row.settings["network.data_qubits"]
    return network == (1, MAX_QPU_SIZE)


def _list_keys(rows: Sequence[Row], prefixes: tuple[str, ...]) -> list[str]:
    keys = set[str]().union(*(table for row in rows for table in (row.parameters, row.settings)))
    return [key for key in keys if key.startswith(prefixes)]


def _list_circuit_keys(rows: Sequence[Row]) -> list[str]:
    """Alternating rounds keep what a circuit computes, so they are an option like a plan's."""
    return [key for key in _list_keys(rows, _CIRCUIT_PREFIXES) if key != _ALTERNATION_KEY]


def _restore_file_digests(rows: Sequence[Row]) -> list[Row]:
    """Give a file whose rounds the client alternated the digest of its original in `rows`."""
    key, restored = DIGEST_KEYS["circuit"], dict[Row, Row]()
    if not any(row.settings[_ALTERNATION_KEY] and row.settings[key] for row in rows):
        return list(rows)
    other_keys = [other for other in _list_circuit_keys(rows) if other != key]
    for group in group_by(rows, lambda row: tuple(map(row.parameters.get, other_keys))):
        pairs = [(row.settings[_ALTERNATION_KEY], row.settings[key]) for row in group]
        if is_function(pairs) and (digest := dict(pairs).get(False)):
            restored |= {r: replace(r, parameters={**r.parameters, key: digest}) for r in group}
    return [restored.get(row, row) for row in rows]


def _find_references(rows: Sequence[Row]) -> set[Row]:
    references = set[Row]()
    for group in group_rows(rows, _list_circuit_keys(rows)):
        uncut = [row for row in group if row.settings["network.qpu_count"] == 1]
        if len(uncut) == len(group):  # A small code fits one QPU, beside `uncut_reference`'s.
            uncut = [*filter(is_appended_reference, uncut)]
        if len(uncut) < len(group):
            references.update(uncut)
    return references


def _apply_uniform_override(row: Row) -> Row:
    """Return `row` with the values that `qpu.override` gives to all QPUs as its `[qpu]` values.

    If its QPUs differ, return `row` itself.
    """
    values_by_key = defaultdict[str, dict[int, Any]](dict)
    for entry in row.parameters.get(_OVERRIDE_KEY) or ():
        for name in entry.keys() - {"qpus"}:
            values_by_key[f"qpu.{name}"] |= dict.fromkeys(entry["qpus"], entry[name])
    parameters = {**row.parameters, _OVERRIDE_KEY: []}
    for key, values in values_by_key.items():
        qpus = range(row.parameters["network.qpu_count"])
        parameters[key], *other_values = {values.get(qpu, row.parameters[key]) for qpu in qpus}
        if other_values:
            return row
    return replace(row, parameters=parameters) if values_by_key else row


def _match_references(cuts: Sequence[Row], uncut_rows: Sequence[Row]) -> dict[Row, Row | None]:
    """Return each cut's uncut row: one with its own `qpu.override`, or else one without any.

    A row with the values that all QPUs of the cut share ranks between these two. A refused or
    failed row is chosen only if there is no other.
    """

    def is_unsuccessful(row: Row) -> bool:
        return any(result["state"] in ("refused", "failed") for result in row.results)

    ignored_keys = _list_keys([*cuts, *uncut_rows], (*REFERENCE_IGNORED_PREFIXES, _OVERRIDE_KEY))
    rows_by_settings: dict[Hashable, Row] = {}
    rows_by_values: dict[Hashable, Row] = {}
    for row in sorted(uncut_rows, key=is_unsuccessful):
        override = row.settings[_OVERRIDE_KEY] if row.parameters.get(_OVERRIDE_KEY) else None
        rows_by_settings.setdefault((row.identify_settings(ignored_keys), override), row)
        rows_by_values.setdefault(_apply_uniform_override(row).identify_settings(ignored_keys), row)
    references = {}
    for cut in cuts:
        settings = cut.identify_settings(ignored_keys)
        override = cut.settings[_OVERRIDE_KEY] if cut.parameters.get(_OVERRIDE_KEY) else None
        candidates = [rows_by_settings.get((settings, override))]
        if not (uniform_cut := _apply_uniform_override(cut)).parameters.get(_OVERRIDE_KEY):
            candidates.append(rows_by_values.get(uniform_cut.identify_settings(ignored_keys)))
        candidates.append(rows_by_settings.get((settings, None)))
        references[cut] = min(filter(None, candidates), key=is_unsuccessful, default=None)
    return references


def _assign_unmatched_rows(
    rows: Sequence[Row], first_cuts: Sequence[Row], free_keys: Sequence[str]
) -> dict[Row, Row]:
    """Return, for each of the uncut `rows`, the first cut of the group whose table lists it.

    That group has the row's settings, or else its circuit.
    """
    all_rows, assignments = [*first_cuts, *rows], dict[Row, Row]()
    all_keys, cuts = {*_list_keys(all_rows, ("",))}, set(first_cuts)
    group_keys = all_keys.difference(free_keys, _list_keys(all_rows, ("network.",)))
    for keys in (group_keys, {*_list_circuit_keys(all_rows)}) if rows else ():
        for first, *others in _group_cuts(all_rows, [*all_keys - keys]):
            if first in cuts:
                assignments |= {r: assignments.get(r, first) for r in others if r not in cuts}
    return assignments


def _describe_unmatched_row(row: Row, cut: Row) -> str:
    """Name the values of the uncut `row` that differ from those of `cut` and affect one QPU."""
    keys = list_varying_keys([row, cut])
    keys = [key for key in keys if not key.startswith(REFERENCE_IGNORED_PREFIXES)]
    values = describe_parameters(row.parameters, keys)
    return "the reference of no cut" + (f", with {values}" if values else "")


def _group_cuts(cuts: Sequence[Row], free_keys: Sequence[str]) -> list[list[Row]]:
    return group_by(cuts, lambda row: row.identify_settings(free_keys))


def _choose_free_keys(cuts: Sequence[Row]) -> tuple[list[str], bool]:
    """Return the keys that may differ in a group, and whether the hardware is not among them.

    Each network has its own group only if all networks have the same two or more options, so that
    no option is kept from a ranking. The hardware may differ only if nothing else does.
    """
    option_keys, cut_keys = _list_keys(cuts, _OPTION_PREFIXES), _list_keys(cuts, _CUT_PREFIXES)
    groups = [group for group in _group_cuts(cuts, cut_keys) if len(group) > 1]
    if not groups:
        return [k for k in _list_keys(cuts, ("",)) if not k.startswith(_CIRCUIT_PREFIXES)], False
    for group in groups:
        networks = _group_cuts(group, option_keys)
        option_count = max(len(group_rows(group, option_keys)), 2)
        if any(len(group_rows(network, option_keys)) < option_count for network in networks):
            return cut_keys, True
    return option_keys, True


def _find_excluded_rows(
    groups: Sequence[list[Row]], free_keys: Sequence[str]
) -> dict[Row, list[Row]]:
    """Return, by the first row of each group, what its circuit has on other hardware only.

    Those are the cuts that the group lacks, and the rows that are alone on their hardware.
    """
    members = {group[0]: group for group in groups}
    excluded_rows = {}
    for firsts in group_rows(members, _list_circuit_keys([*members])):
        alone = [first for first in firsts if len(members[first]) == 1]
        ranked = [row for first in firsts if len(members[first]) > 1 for row in members[first]]
        cuts = [*map(set, group_rows(ranked, free_keys))]
        for first in firsts:
            absent = (row for cut in cuts if cut.isdisjoint(members[first]) for row in cut)
            excluded_rows[first] = [*alone, *absent] if len(members[first]) > 1 else []
    return excluded_rows


def describe_fixed_values(parameters: Mapping[str, Any], varying_keys: Sequence[str]) -> str:
    """Name the main values that all cuts share, and every other one that is not the default."""
    main_keys = ("network.qpu_count", "link.fidelity", "qpu.t2")
    keys = [
        key
        for key, value in parameters.items()
        if (key in main_keys or value != DEFAULT_PARAMETERS.get(key))
        and key not in (*varying_keys, *SAMPLING_KEYS, ENGINE_KEY, USED_DECODER_KEY, SERIES_KEY)
        and not key.endswith(("digest", "generator", "basis"))
    ]
    return describe_parameters(parameters, keys)


@dataclass(frozen=True)
class _Comparer:
    """Builds the `configurations` and `groups` of the single bases, or of X plus Z."""

    varying_keys: Sequence[str]
    free_keys: Sequence[str]
    references: set[Row]
    estimate_hint: str
    paired_indices: set[int | str]

    def _build_entry(self, row: Row, reference: Row | None, original: Row) -> Document:
        is_uncut, parameters = row in self.references, row.parameters
        row_keys = [key for key in self.varying_keys if key in self.free_keys]
        return {
            "index": row.index,
            "indices": [source["index"] for source in row.sources],
            "is_combined": len(row.results) > 1,
            "is_uncut": is_uncut,
            "reference": reference and reference.index,
            "same_plan_as": original.index if row.routing and original is not row else None,
            "label": "uncut" if is_uncut else describe_parameters(parameters, self.varying_keys),
            "cut": parameters["label"] or describe_parameters(parameters, row_keys) or "cut",
            "values": {k: format_parameter(k, parameters.get(k)) for k in self.varying_keys},
            "parameters": {key: parameters.get(key) for key in self.varying_keys},
            "state": min((r["state"] for r in row.results), key=lambda state: state == "completed"),
            **{key: row.results[0][key] for key in _COUNT_KEYS if len(row.results) == 1},
            "points": get_displayed_points(row),
        }

    def _list_unpaired_rows(
        self, groups: Sequence[list[Row]], single_rows: Sequence[Row]
    ) -> Iterator[list[Row]]:
        """Yield, for each group of X plus Z, the cuts without a pair in the tables of its bases."""
        tables = _group_cuts([r for r in single_rows if r not in self.references], self.free_keys)
        table_indices = {row.index: index for index, table in enumerate(tables) for row in table}
        for group in groups:
            indices = {table_indices.get(x["index"]) for row in group for x in row.results}
            rows = (row for index in indices if index is not None for row in tables[index])
            yield sorted(
                (row for row in rows if row.index not in self.paired_indices), key=lambda r: r.index
            )

    def build_section(self, rows: Sequence[Row], single_rows: Sequence[Row] = ()) -> Document:
        """If `rows` are those of X plus Z, `single_rows` are all rows of one basis."""
        cuts = [row for row in rows if row not in self.references]
        references = _match_references(cuts, [row for row in rows if row in self.references])
        originals: dict[Hashable, Row] = {row.identity.experiment: row for row in rows[::-1]}
        groups = _group_cuts(cuts, self.free_keys)
        group_keys = [key for key in self.varying_keys if key not in self.free_keys]
        excluded_rows = _find_excluded_rows(groups, self.free_keys)
        unmatched = self.references.difference(references.values())
        first_cuts = _assign_unmatched_rows(
            [row for row in rows if row in unmatched], [g[0] for g in groups], self.free_keys
        )
        notes, unmatched_indices = {}, defaultdict(list)
        for row in filter(first_cuts.__contains__, rows):
            notes[row] = _describe_unmatched_row(row, first_cuts[row])
            unmatched_indices[first_cuts[row]].append(row.index)
        return {
            "configurations": [
                self._build_entry(row, references.get(row), originals[row.identity.experiment])
                | {"unmatched_note": notes.get(row)}
                for row in rows
            ],
            "groups": [
                {
                    "label": describe_parameters(group[0].parameters, group_keys),
                    **rank_group(
                        group,
                        self.estimate_hint,
                        excluded_rows[group[0]],
                        self.paired_indices,
                        unpaired_rows,
                    ),
                    "references": sorted({r.index for row in group if (r := references[row])}),
                    "unmatched_uncut": unmatched_indices[group[0]],
                }
                for group, unpaired_rows in zip(
                    groups, self._list_unpaired_rows(groups, single_rows), strict=True
                )
            ],
        }


def _describe_decoder_choices(rows: Sequence[Row]) -> Iterator[str]:
    """Heralds change the decoder of `auto`, so that worse hardware can have fewer errors."""
    automatic = [row for row in rows if row.routing and row.parameters["decoder"] == "auto"]
    circuits = group_rows(automatic, _list_circuit_keys(automatic))
    mixed = [r for g in circuits if len({r.results[0]["decoder"] for r in g}) > 1 for r in g]
    choices = [
        f"{group[0].results[0]['decoder']} for {format_indices(group)}"
        for group in group_by(mixed, lambda row: row.results[0]["decoder"])
    ]
    if choices:
        yield (
            f'decoder = "auto" chose {"; ".join(choices)}. '
            "Set one decoder to compare the hardware and the plans alone."
        )


def _describe_ignored_heralds(rows: Sequence[Row]) -> Iterator[str]:
    with_heralds = [row for row in rows if (row.results[0]["plan"] or {}).get("herald_count")]
    for group in group_by(with_heralds, lambda row: row.results[0]["decoder"]):
        if (decoder := group[0].results[0]["decoder"]) in {*DECODERS_WITHOUT_HERALDS} - {"none"}:
            yield (
                f"The decoder {decoder} ignores the heralds of {format_indices(group)}. "
                'decoder = "auto" uses them.'
            )


def _list_notes(rows: Sequence[Row], combination: Combination) -> list[str]:
    notes = [*_describe_decoder_choices(rows), *_describe_ignored_heralds(rows)]
    if len(versions := {row.settings[ENGINE_KEY] for row in rows}) > 1:
        notes.append(
            f"Engine versions {' and '.join(map(str, sorted(versions)))} simulate different "
            "physical models, so their results are never ranked, pooled or fitted together."
        )
    results = (result for row in rows for result in row.sources if result.get("estimate"))
    if indices := [f"#{result['index']}" for result in results if not get_own_estimate(result)]:
        notes.append(
            f"The estimates of {format_list(indices)} have another engine or plan than their "
            "counts, so they are not ranked or fitted; any earlier estimate of the counts' plan "
            "is. `qpunet rerun` computes both again."
        )
    for row in rows:
        pooled, *sources = (result.get("estimate") or {} for result in (*row.results, *row.sources))
        if pooled.get("state") == CONFLICT and pooled not in sources:
            notes.append(f"The pooled runs of #{row.index} have no estimate: {pooled['reason']}.")
    for reason, omitted in combination.omissions.items():
        notes.append(f"No X plus Z for {format_indices(omitted)}: {reason}.")
    return notes


def compare_rows(
    rows: Sequence[Row], combination: Combination, swept_keys: Sequence[str], estimate_hint: str
) -> Document:
    """Return the comparison of pooled `rows`. `swept_keys` only order the columns."""
    rows = _restore_file_digests(rows)
    combination = combination._replace(rows=_restore_file_digests(combination.rows))
    references = _find_references([*rows, *combination.rows])
    cuts = [row for row in rows if row not in references]
    keys = list_varying_keys(cuts)
    varying_keys = list(dict.fromkeys([*filter(keys.__contains__, swept_keys), *keys]))
    free_keys, has_comparable_cuts = _choose_free_keys(cuts)
    paired_indices = {result["index"] for row in combination.rows for result in row.results}
    comparer = _Comparer(varying_keys, free_keys, references, estimate_hint, paired_indices)
    combined_cuts = [row for row in combination.rows if row not in references]
    cut_keys = _list_keys(rows, (*REFERENCE_IGNORED_PREFIXES, "label"))
    return {
        "varying_keys": varying_keys,
        "row_keys": [key for key in varying_keys if key in free_keys],
        "axes": build_axes([*cuts, *combined_cuts], varying_keys),
        "fixed_label": describe_fixed_values(cuts[0].parameters, varying_keys),
        "reference_keys": [key for key in varying_keys if key not in cut_keys],
        "reference_label": describe_fixed_values(
            cuts[0].parameters, [*varying_keys, *cut_keys, _OVERRIDE_KEY]
        ),
        "has_comparable_cuts": has_comparable_cuts,
        "has_erasures": has_erasures(rows),
        "notes": _list_notes(rows, combination),
        **comparer.build_section(rows),
        "combined": comparer.build_section(combination.rows, rows),
    }
