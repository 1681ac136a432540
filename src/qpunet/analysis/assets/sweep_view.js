// One sweep, as both report.html and the dashboard show it.
"use strict";

/** Returns what the views need of an overview. A row has the counts of each of its bases in `results`. */
function indexOverview({ results: { configurations }, comparison, fits, fit_indices: fitIndices, left_out: leftOut }) {
  const results = new Map(configurations.map((result) => [String(result.index), result]));
  const rowsByIndex = new Map();
  const buildRow = (entry) => {
    const result = results.get(String(entry.indices[0]));
    const bases = entry.is_combined ? entry.index.split("+").map((index) => rowsByIndex.get(index)) : [entry];
    const sources = entry.indices.map((index) => results.get(String(index)));
    const row = { ...(!entry.is_combined && result), ...entry, results: bases, sources };
    for (const index of entry.is_combined ? [entry.index] : entry.indices) rowsByIndex.set(String(index), row);
    return row;
  };
  const rows = [...comparison.configurations, ...comparison.combined.configurations].map(buildRow);
  const groups = [...comparison.groups, ...comparison.combined.groups];
  const hasEstimates = rows.some((row) => row.points.rate?.[3]);
  const conditions = { sampled_rate: hasEstimates, erased_pairs_per_shot: comparison.has_erasures };
  const isOffered = (metric) => (conditions[metric] ?? true) && rows.some((row) => row.points[metric]);
  return {
    comparison,
    fits,
    groups,
    fitIndices,
    leftOut,
    filters: listFilters(rows.filter((row) => !row.is_uncut), comparison.varying_keys),
    planChanges: Map.groupBy(comparison.axes.flatMap((axis) => axis.plan_changes), (change) => change.after),
    isRanked: comparison.has_comparable_cuts || groups.length === 1,
    metrics: Object.keys(METRIC_TITLES).filter(isOffered),
    getRow: (index) => rowsByIndex.get(String(index)),
    onSelect: (index) => changeSettings({ selected: index }),
  };
}

/** Returns the charts of the rows in `currentGroup`, or of all `tableRows`. */
function createGroupCharts({ comparison, metrics, getRow, isRanked, onSelect }, tableRows, currentGroup, { isVisible, chosen }) {
  const hasOtherGroups = tableRows.some((row) => row.group !== currentGroup);
  const scopes = [["", currentGroup.label], ["all", "all rows that pass the filters"]];
  const [scope, scopeControl] = createChoice("scope", "Rows in the charts below", hasOtherGroups ? scopes : []);
  const shown = tableRows.filter((row) => !row.unmatched_note && (scope || row.group === currentGroup));
  const groups = listDistinct(shown.map((row) => row.group));
  const [ranked, references] = [false, true].map((isUncut) => listDistinct(shown.filter((row) => row.is_uncut === isUncut).map((row) => getRow(row.index))));
  const fixed = [groups.length === 1 && groups[0].label, comparison.fixed_label].filter(Boolean).join(", ");
  const subject = `${chosen} ${scope || currentGroup.label}`;
  const rows = ranked.toSorted((a, b) => parseInt(a.index) - parseInt(b.index)); // A cut keeps its colour as ranks change.
  const series = [...Map.groupBy(rows, (row) => row.cut)];
  const options = metrics.filter((name) => !COST_METRICS.includes(name)).map((name) => [name, METRIC_TITLES[name]]);
  const createCostChart = (cost, name) => {
    const [metric, controls] = createChoice(`${name}.y`, "y axis", options);
    const listFront = (group) => group.pareto_fronts_by_metric[metric]?.[cost].map(getRow).filter(isVisible) ?? [];
    const fronts = isRanked ? groups.map(listFront) : [];
    const figure = buildCostFigure({ series, references, fronts, keys: comparison.varying_keys, metric, cost });
    return createChart(name, `Accuracy against ${name}`, { ...figure, fixed, subject }, { controls, onSelect });
  };
  const bases = [...ranked, ...references].flatMap((row) => row.results.map(({ index }) => getRow(index)));
  const charts = [
    createCostChart("ebits_per_shot", "ebits"),
    createCostChart("mean_duration_s", "duration"),
    createChart("faults", "Expected faults by source", { ...buildFaultFigure(bases), fixed, subject }, { onSelect }),
  ];
  return createElement("section", { id: "costs" }, createBlock("controls", scopeControl), createBlock("grid", charts));
}

function describeOrigin({ sweep_id: sweepId, state, merged_from: sources, successor_ids: successorIds = [], configurations }) {
  if (!sweepId && !sources) return "Plans only: every figure is a prediction.";
  const origin = sweepId ? `Sweep ${sweepId}` : `Merged from ${sources.map((source) => source.sweep_id).join(", ")}`;
  const shots = formatShots({
    committed_shots: sumValues(configurations.map((result) => result.committed_shots)),
    requested_shots: sumValues(configurations.map((result) => result.requested_shots)),
  });
  const successors = successorIds.map((id) => `, continued as sweep ${id}`).join("");
  return `${origin}${successors}: ${state}. ${shots} shots committed. Configurations: ${describeStates(configurations)}.`;
}

class SweepView {
  /** `loadDetails(index)` resolves to one configuration's detailed result. */
  constructor(loadDetails) {
    this.loadDetails = loadDetails;
    this.details = [];
    this.detailIndices = [];
  }

  setOverview(overview) {
    this.overview = overview;
    this.sweep = indexOverview(overview);
    this.request = null;
  }

  /** Loads the detailed results at `indices`, and rejects if that fails. The last details stay on the page until then. */
  requestDetails(indices) {
    if (this.request && String(indices) === String(this.detailIndices)) return this.request;
    this.detailIndices = indices;
    const request = Promise.all(indices.map(this.loadDetails));
    const showDetails = (details) => {
      if (request !== this.request) return;
      this.details = details;
      renderPage();
    };
    request.then(showDetails, () => request === this.request && (this.request = null));
    return (this.request = request);
  }

  /** Returns the selected row. Without one, the first cut of `rows` that is not rejected has that role, and keeps it when the ranks change. */
  chooseRow(rows) {
    const selected = this.sweep.getRow(getSetting("selected"));
    const isBasis = rows.some(({ results }) => results.some(({ index }) => index === selected?.index));
    const first = rows.find((row) => !row.is_uncut && !isRejected(row)) ?? rows[0];
    const row = rows.find(({ index }) => index === (selected ?? this.sweep.getRow(this.rowIndex))?.index) ?? (isBasis ? selected : first);
    this.rowIndex = row?.index;
    return row;
  }

  /** `actions` are elements to show below the heading. */
  createElements(actions) {
    const { sweep, details } = this;
    const filter = applyFilters(sweep.filters);
    const rows = sweep.groups.flatMap((group) => listGroupRows(sweep, group, filter.isVisible));
    const row = this.chooseRow(rows);
    const run = row?.sources.find(({ index }) => String(index) === getSetting("selected"));
    const indices = (run ? [run] : (row?.results ?? [])).map(({ index }) => index);
    this.requestDetails(indices);
    const ranking = createRankingCard(sweep, rows, String(details.map(({ index }) => index)) === String(indices) && details);
    const curves = createCurveChart(sweep, filter);
    const fits = sweep.fits.length + sweep.leftOut.length > 0 && createFitTable(sweep, filter);
    return [
      createElement("h1", {}, this.overview.results.name),
      createElement("p", { className: "muted" }, describeOrigin(this.overview.results)),
      sweep.comparison.notes.map((note) => createElement("p", {}, note)),
      actions,
      filter.card,
      sweep.comparison.varying_keys.includes("circuit.distance") ? [curves, fits, ranking] : [ranking, curves],
      rows.length > 0 && createGroupCharts(sweep, rows, row.group ?? rows[0].group, filter),
      details.map((result, position) => createDetailView(sweep, result, position)),
    ];
  }
}
