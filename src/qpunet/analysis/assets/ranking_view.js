// The table of ranked cuts. The selected row opens to show what limits its plan.
"use strict";

const MAX_DEFAULT_ROW_COUNT = 300;
const PAGE_ROW_COUNT = 10;
const LAYOUT_KEY_PATTERN = /\.(switch|override)$/; // Their values are sentences.

/** Only the dashboard knows an estimate's `target_run_count`. */
function describeEstimate({ state, reason, run_count: count, target_run_count: target }) {
  const runs = `${count}${target ? ` of ${target}` : ""} runs`;
  return (reason || state !== "completed") && `estimate ${state}: ${reason ?? runs}`;
}

function listNotes(row, group) {
  const fronts = COST_METRICS.filter((cost) => group.pareto_fronts[cost].includes(row.index));
  const listSourceNotes = ({ index, reason, estimate }) =>
    [reason, estimate && describeEstimate(estimate)].map((note) => note && (row.sources.length > 1 ? `#${index} ${note}` : note));
  const notes = [
    ...row.sources.flatMap(listSourceNotes),
    !row.is_combined && row.indices.length > 1 && `pooled with #${row.indices.slice(1).join(", #")}`,
    row.unmatched_note,
    row.same_plan_as != null && `same plan as #${row.same_plan_as}`,
    ...row.planChanges.map((change) => change.note),
    row.rank && group.tied_with_best.includes(row.index) && `not distinguishable from #${group.ranking[0]}`,
    row.rank && fronts.length && `Pareto: ${fronts.map((cost) => cost.match(/ebits|duration/)).join(", ")}`,
  ];
  return notes.filter(Boolean).join("; ");
}

/** `entries` are [name, value], shown from the largest. */
function createLoadTable(nameTitle, valueTitle, entries) {
  const sorted = entries.toSorted(([, a], [, b]) => b - a);
  const columns = [
    [nameTitle, ([name]) => name],
    [valueTitle, ([, value]) => formatNumber(value)],
    ["", ([, value]) => createElement("progress", { value: value / sorted[0][1] || 0, ariaHidden: "true" })],
  ];
  return createTable(columns, sorted);
}

/** A link goes through the first of the `switches` that has both of its QPUs. */
function describeLink({ qpus }, switches) {
  const index = switches.findIndex((entry) => !entry.qpus || qpus.every((qpu) => entry.qpus.includes(qpu)));
  return qpus.join(" \u2013 ") + (index < 0 ? "" : ` through switch ${index}`);
}

function createPlanSummary({ index, parameters, plan, links = [] }) {
  const faults = Object.entries(plan.expected_faults).map(([source, count]) => [source.replaceAll("_", " "), count]);
  const loads = links.map((link) => [describeLink(link, parameters["network.switch"] ?? []), getLinkLoad(link)]);
  return createBlock(
    "summary",
    createElement("p", {}, createElement("strong", {}, `Bottleneck of #${index}: `), plan.bottleneck),
    createLoadTable("Source", METRIC_TITLES.faults, faults),
    createLoadTable("Link between QPUs", METRIC_TITLES.ebits_per_shot, loads),
  );
}

function listRankingColumns(keys, { reference_keys: referenceKeys, has_erasures: hasErasures }) {
  const formatCounts = (row, key) => row.results.map((basis) => formatNumber(basis[key])).join(" + ");
  const getMeasured = (row) => row.points.rate ?? row.points.impossible;
  return [
    ["Rank", (row) => (row.is_uncut ? "uncut" : row.rank)],
    ["#", (row) => row.index],
    ...keys.map((key) => [shortenKey(key), (row) => (!row.is_uncut || referenceKeys.includes(key)) && row.values[key], LAYOUT_KEY_PATTERN.test(key) ? "text" : ""]),
    ["State", (row) => row.state !== "completed" && row.state],
    ["Error rate", (row) => formatPoint(row.points.rate)],
    ...["X", "Z"].map((title, basis) => [title, (row) => row.is_combined && formatPointOrBound(row.results[basis].points.rate)]),
    ["Impossible", (row) => formatPoint(row.points.impossible)],
    ["95% interval", (row) => formatInterval(getMeasured(row)?.slice(1, 3))],
    ["Per round", (row) => formatPointOrBound(row.points.round_rate)],
    ["Per second", (row) => hasErasures && formatPointOrBound(row.points.second_rate)],
    ["Predicted", (row) => !row.points.rate?.[0] && formatPoint(row.points.predicted)],
    ["Shots", (row) => row.results.map(formatShots).join(" + ")],
    ["Discards", (row) => row.results.some((basis) => basis.discards) && formatCounts(row, "discards")],
    ["Errors", (row) => row.points.sampled_rate && formatCounts(row, "errors")],
    ["Ebits", (row) => formatNumber(getHeight(row, "ebits_per_shot"))],
    ["Erased", (row) => hasErasures && formatNumber(getHeight(row, "erased_pairs_per_shot"))],
    ["Duration", (row) => formatTime(getHeight(row, "mean_duration_s"))],
    ["Faults", (row) => formatNumber(getHeight(row, "faults"))],
    ["Notes", (row) => listNotes(row, row.group), "text"],
  ];
}

/** Returns the rows of `group` that pass the filters, in the table's order, and then their references and the unmatched uncut rows. */
function listGroupRows({ getRow, isRanked, planChanges }, group, isVisible) {
  const indices = [...group.ranking, ...group.unranked];
  const cuts = indices
    .map((index, position) => [getRow(index), isRanked && group.ranks.length > 1 && group.ranks[position]])
    .filter(([row]) => isVisible(row));
  if (!isRanked) cuts.sort(([a], [b]) => parseInt(a.index) - parseInt(b.index));
  const references = listDistinct(cuts.map(([row]) => row.reference)).filter((index) => index != null);
  if (cuts.length) references.push(...group.unmatched_uncut);
  return [...cuts, ...references.map((index) => [getRow(index)])].map(([row, rank], position) => {
    const changes = (planChanges.get(row.index) ?? []).filter((change) => indices.includes(change.before));
    return { ...row, group, position, rank, planChanges: changes };
  });
}

/** The table is one tab stop. The arrow keys, Home and End move between its rows. */
function moveRowFocus({ key, currentTarget: row }) {
  const rows = [...row.parentNode.querySelectorAll(":scope > tr[tabindex]")];
  const index = rows.indexOf(row);
  const steps = { ArrowUp: -1, ArrowDown: 1, PageUp: -PAGE_ROW_COUNT, PageDown: PAGE_ROW_COUNT, Home: -Infinity, End: Infinity };
  if (key in steps) rows[Math.min(Math.max(index + steps[key], 0), rows.length - 1)].focus();
  return key in steps;
}

/** Makes the focused row the table's tab stop, so that Tab leaves the table and returns to that row. */
function moveTabStop({ currentTarget: row }) {
  for (const other of [...row.parentNode.querySelectorAll('tr[tabindex="0"]'), row]) {
    other.tabIndex = other.properties.tabIndex = other === row ? 0 : -1;
  }
}

/** `details` are the detailed results of the selected row's bases, once they have loaded. */
function createRankingCard({ comparison, getRow, isRanked }, allRows, details) {
  const selected = getRow(getSetting("selected"))?.index;
  const isComplete = isPrinting || getSetting("rows") === "all";
  const rows = allRows.filter((row, position) => isComplete || position < MAX_DEFAULT_ROW_COUNT || row.index === selected);
  const getRowId = (row) => `row ${row.index}${row.is_uncut ? ` of ${row.group.label}` : ""}`;
  const previousId = document.querySelector('#ranking tr[tabindex="0"]')?.id;
  const tabStop = rows.find((row) => getRowId(row) === previousId) ?? rows[0];
  const createRows = (row, cells) => {
    const id = getRowId(row);
    const isSelected = row.index === selected;
    const onclick = () => changeSettings({ selected: isSelected ? "" : row.index });
    const onkeydown = (event) => {
      const isToggle = ["Enter", " "].includes(event.key);
      if (isToggle || moveRowFocus(event)) event.preventDefault();
      if (isToggle) onclick();
    };
    const { label, verdict } = row.group;
    const heading = [label && createElement("strong", {}, `${label}. `), verdict];
    const state = { ariaExpanded: String(isSelected), ariaBusy: String(isSelected && !details) };
    return [
      isRanked && row.position === 0 && heading.some(Boolean) && createWideRow({ id: `${label} verdict` }, cells, heading),
      createElement("tr", { id, tabIndex: row === tabStop ? 0 : -1, ...state, onclick, onkeydown, onfocus: moveTabStop }, cells),
      isSelected && details && createWideRow({ id: `${id} summary` }, cells, details.filter(({ plan }) => plan).map(createPlanSummary)),
    ];
  };
  const table = createTable(listRankingColumns(isRanked ? comparison.row_keys : comparison.varying_keys, comparison), rows, createRows);
  const button = createButton(`Show all ${formatNumber(allRows.length)} rows`, () => changeSettings({ rows: "all" }));
  const legend = rows.length ? "Select a row for its links, faults and plan. The arrow keys move between rows. est.: estimated, not sampled." : "No configuration passes the filters.";
  return createCard("ranking", "Configurations", table, createBlock("muted", legend), rows.length < allRows.length && button);
}
