// The table of ranked cuts. The selected row opens to show what limits its plan.
"use strict";

function listNotes(row, group) {
  const fronts = COST_METRICS.filter((cost) => group.pareto_fronts[cost].includes(row.index));
  const { estimate } = row;
  const notes = [
    row.reason,
    !row.is_combined && row.indices.length > 1 && `pooled with #${row.indices.slice(1).join(", #")}`,
    row.same_plan_as != null && `same plan as #${row.same_plan_as}`,
    ...row.planChanges.map((change) => change.note),
    estimate && (estimate.reason || estimate.state !== "completed") &&
      `estimate ${estimate.state}: ${estimate.reason ?? `${estimate.run_count} runs`}`,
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

function createPlanSummary({ plan, links = [] }) {
  const faults = Object.entries(plan.expected_faults).map(([source, count]) => [source.replaceAll("_", " "), count]);
  const loads = links.map((link) => [link.qpus.join(" \u2013 "), getLinkLoad(link)]);
  return createBlock(
    "summary",
    createElement("p", {}, createElement("strong", {}, "Bottleneck: "), plan.bottleneck),
    createLoadTable("Source", METRIC_TITLES.faults, faults),
    createLoadTable("Link between QPUs", METRIC_TITLES.ebits_per_shot, loads),
  );
}

function listRankingColumns(keys) {
  const getMeasured = (row) => row.points.rate ?? row.points.impossible;
  return [
    ["Rank", (row) => (row.is_uncut ? "uncut" : row.rank)],
    ["#", (row) => row.index],
    ...keys.map((key) => [shortenKey(key), (row) => !row.is_uncut && row.values[key]]),
    ["State", (row) => row.state !== "completed" && row.state],
    ["Error rate", (row) => formatPoint(row.points.rate)],
    ["Impossible", (row) => formatPoint(row.points.impossible)],
    ["95% interval", (row) => formatInterval(getMeasured(row)?.slice(1, 3))],
    ["Per round", (row) => formatPoint(row.points.round_rate)],
    ["Predicted", (row) => !row.points.rate?.[0] && formatPoint(row.points.predicted)],
    ["Shots", formatShots],
    ["Discards", (row) => formatNumber(row.discards || null)],
    ["Errors", (row) => formatNumber(row.points.sampled_rate && row.errors)],
    ["Ebits", (row) => formatNumber(getHeight(row, "ebits_per_shot"))],
    ["Duration", (row) => formatTime(getHeight(row, "mean_duration_s"))],
    ["Faults", (row) => formatNumber(getHeight(row, "faults"))],
    ["Notes", (row) => listNotes(row, row.group), "text"],
  ];
}

/** `details` is the detailed result of the selected configuration, once it has loaded. */
function createRankingTable({ comparison, getRow, isRanked }, groups, details) {
  const planChanges = Map.groupBy(comparison.axes.flatMap((axis) => axis.plan_changes), (change) => change.after);
  const rows = groups.flatMap((group) => {
    const indices = [...group.ranking, ...group.unranked];
    if (!isRanked) indices.sort((a, b) => parseInt(a) - parseInt(b));
    return [...indices, ...group.references].map((index, position) => ({
      ...getRow(index),
      group,
      position,
      planChanges: (planChanges.get(index) ?? []).filter((change) => indices.includes(change.before)),
      rank: isRanked && group.ranks.length > 1 && group.ranks[position],
    }));
  });
  const selected = getSetting("selected");
  const createRows = (row, cells) => {
    const id = `${row.group.label} #${row.index}`;
    const isSelected = String(row.index) === selected;
    const onclick = () => changeSettings({ selected: isSelected ? "" : row.index });
    const onkeydown = (event) => {
      if (!["Enter", " "].includes(event.key)) return;
      event.preventDefault();
      onclick();
    };
    const createWideRow = (rowId, ...content) =>
      createElement("tr", { id: rowId }, createElement("td", { colSpan: cells.length }, createBlock("wide", content)));
    const { label, verdict } = row.group;
    const heading = [groups.length > 1 && createElement("strong", {}, `${label}. `), verdict];
    return [
      isRanked && row.position === 0 && heading.some(Boolean) && createWideRow(`${label} verdict`, heading),
      createElement("tr", { id, tabIndex: 0, ariaExpanded: String(isSelected), onclick, onkeydown }, cells),
      isSelected && details?.plan && createWideRow(`${id} summary`, createPlanSummary(details)),
    ];
  };
  return createTable(listRankingColumns(isRanked ? comparison.row_keys : comparison.varying_keys), rows, createRows);
}
