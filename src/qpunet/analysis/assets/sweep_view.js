// One sweep, as both report.html and the dashboard show it.
"use strict";

const ALL_GROUPS = "all";

/** Returns what the views need of an overview. A row has the counts of each of its bases in `results`. */
function indexOverview({ results: { configurations }, comparison, fits, left_out: leftOut }) {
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
  const isOffered = (metric) => (metric !== "sampled_rate" || hasEstimates) && rows.some((row) => row.points[metric]);
  const findGroup = (index) => groups.findIndex((group) => [...group.ranking, ...group.unranked].includes(index));
  return {
    comparison,
    fits,
    groups,
    leftOut,
    isRanked: comparison.has_comparable_cuts || groups.length === 1,
    metrics: Object.keys(METRIC_TITLES).filter(isOffered),
    getRow: (index) => rowsByIndex.get(String(index)),
    onSelect: (index) => changeSettings({ selected: index, ...(findGroup(index) >= 0 && { group: findGroup(index) }) }),
  };
}

function createGroupCharts({ comparison, metrics, getRow, isRanked, onSelect }, groups) {
  const listRows = (...names) => listDistinct(groups.flatMap((group) => names.flatMap((name) => group[name]))).map(getRow);
  const [ranked, references] = [listRows("ranking", "unranked"), listRows("references")];
  const fixed = [groups.length === 1 && groups[0].label, comparison.fixed_label].filter(Boolean).join(", ");
  const rows = ranked.toSorted((a, b) => parseInt(a.index) - parseInt(b.index)); // A cut keeps its colour as ranks change.
  const series = [...Map.groupBy(rows, (row) => row.cut)];
  const options = metrics.filter((name) => !COST_METRICS.includes(name)).map((name) => [name, METRIC_TITLES[name]]);
  const createCostChart = (cost, name) => {
    const [metric, controls] = createChoice(`${name}.y`, "y axis", options);
    const listFront = (group) => group.pareto_fronts_by_metric[metric]?.[cost].map(getRow) ?? [];
    const fronts = isRanked ? groups.map(listFront) : [];
    const figure = buildCostFigure({ series, references, fronts, keys: comparison.varying_keys, metric, cost });
    return createChart(name, `Accuracy against ${name}`, { ...figure, fixed }, { controls, onSelect });
  };
  const faultFigure = { ...buildFaultFigure([...ranked, ...references]), fixed };
  return createBlock(
    "grid",
    createCostChart("ebits_per_shot", "ebits"),
    createCostChart("mean_duration_s", "duration"),
    createChart("faults", "Expected faults by source", faultFigure, { onSelect }),
  );
}

function describeOrigin({ sweep_id: sweepId, state, merged_from: sources, configurations }) {
  if (!sweepId && !sources) return "Plans only: every figure is a prediction.";
  const origin = sweepId ? `Sweep ${sweepId}` : `Merged from ${sources.map((source) => source.sweep_id).join(", ")}`;
  const shots = formatShots({
    committed_shots: sumValues(configurations.map((result) => result.committed_shots)),
    requested_shots: sumValues(configurations.map((result) => result.requested_shots)),
  });
  return `${origin}: ${state}. ${shots} shots committed. Configurations: ${describeStates(configurations)}.`;
}

class SweepView {
  /** `loadDetails(index)` resolves to one configuration's detailed result, or to nothing if it fails. */
  constructor(loadDetails) {
    this.loadDetails = loadDetails;
  }

  setOverview(overview) {
    this.overview = overview;
    this.sweep = indexOverview(overview);
    this.requestedResult = null;
  }

  /** Loads the details of a result of the overview. The last details stay on the page until then. */
  async requestDetails(result) {
    if (result === this.requestedResult) return;
    this.requestedResult = result;
    const details = await this.loadDetails(result.index);
    if (result !== this.requestedResult) return;
    if (details) {
      this.details = details;
      renderPage();
    } else {
      this.requestedResult = null;
    }
  }

  /** `actions` are elements to show below the heading. */
  createElements(actions) {
    const { sweep, details } = this;
    const options = sweep.groups.map((group, index) => [String(index), group.label]);
    if (options.length > 1) options.splice(sweep.isRanked ? options.length : 0, 0, [ALL_GROUPS, "all values"]);
    const [choice, control] = createChoice("group", "Compare at", options);
    const groups = choice === ALL_GROUPS ? sweep.groups : [sweep.groups[choice]];
    const row = sweep.getRow(getSetting("selected")) ?? sweep.getRow(groups[0].ranking[0] ?? groups[0].unranked[0]);
    const [result] = row.sources;
    this.requestDetails(result);
    const table = createRankingTable(sweep, isPrinting ? sweep.groups : groups, details?.index === result.index && details);
    const legend = "Select a row for its links, faults and plan. est.: estimated, not sampled.";
    const ranking = createCard("ranking", "Configurations", createBlock("controls", control), table, createBlock("muted", legend));
    const curves = createCurveChart(sweep);
    return [
      createElement("h1", {}, this.overview.results.name),
      createElement("p", { className: "muted" }, describeOrigin(this.overview.results)),
      sweep.comparison.notes.map((note) => createElement("p", {}, note)),
      actions,
      sweep.fits.length ? [curves, createFitTable(sweep), ranking] : [ranking, curves],
      (sweep.isRanked || groups.length === 1) && createGroupCharts(sweep, groups),
      details && createDetailView(sweep, details),
    ];
  }
}
