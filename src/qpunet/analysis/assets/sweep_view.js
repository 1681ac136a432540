// The comparison of one sweep, as both report.html and the dashboard show it.
"use strict";

const ALL_GROUPS = "all";
const COST_TITLES = { ebits_per_shot: "Ebits per shot", mean_duration_s: "Mean simulated duration (s)" };
const PILOT_CAPTION = "Predicted by the plan's pilot run";

/** A name such as "graph" explains itself in a legend, and a number needs its key. */
function describeValues(row, keys) {
  const describeValue = (key) =>
    /^[a-z]/i.test(row.values[key]) ? row.values[key] : `${key.split(".").pop()}=${row.values[key]}`;
  return keys.filter((key) => row.parameters[key] != null).map(describeValue).join(" / ");
}

function describeShots(rows) {
  const counts = rows.filter((row) => row.plan).map((row) => row.committed_shots);
  const [fewest, most] = [Math.min(...counts), Math.max(0, ...counts)];
  if (!most) return "No committed shots";
  const range = fewest === most ? formatNumber(most) : `${formatNumber(fewest)} to ${formatNumber(most)}`;
  return `${range} committed shots${rows.length > 1 ? " per point" : ""}`;
}

function listNotes(row, group) {
  if (row.is_uncut) return ["uncut reference", row.reason];
  const fronts = [["ebits_per_shot", "ebits"], ["mean_duration_s", "duration"]]
    .filter(([key]) => group.pareto_fronts[key].includes(row.index))
    .map(([, name]) => name);
  return [
    row.reason,
    row.queue_position != null && `queue position ${row.queue_position}`,
    group.tied_with_best.includes(row.index) && `not distinguishable from #${group.ranking[0]}`,
    group.ranking.length > 1 && fronts.length > 0 && `Pareto: ${fronts.join(", ")}`,
  ];
}

function listFigures(result) {
  const distance = result.plan?.circuit_distance;
  return [
    ["State", result.state],
    ["Committed shots", formatShots(result)],
    ["Decoder", result.decoder],
    ["Error rate per shot", formatRate(result.logical_error_rate)],
    ["Error rate per round", formatRate(result.logical_error_rate_per_round)],
    ["Impossible shots", formatRate(result.impossible_fraction)],
    ["Ebits per shot", formatNumber(result.ebits_per_shot)],
    ["Remote gates", formatNumber(result.remote_gate_count)],
    ["State teleports", formatNumber(result.state_teleport_count)],
    ["Correction bits per shot", formatNumber(result.correction_bits_per_shot)],
    ["QPUs in use", formatNumber(result.used_qpu_count)],
    ["Mean duration", formatTime(result.mean_duration_s)],
    ["Attempts per shot", formatNumber(result.attempts_per_shot)],
    ["Expired pairs per shot", formatNumber(result.expired_pairs_per_shot)],
    ["Mean pair fidelity", formatNumber(result.mean_pair_fidelity)],
    ["Lowest pair fidelity", formatNumber(result.min_pair_fidelity)],
    ["Oldest pair", formatTime(result.max_pair_age_s)],
    ["Circuit distance", distance ? `${distance.before ?? MISSING} to ${distance.after ?? MISSING}` : MISSING],
    ["Outcome digest", result.outcome_digest ?? MISSING],
  ];
}

/** One configuration's figures and charts. */
class DetailView {
  constructor() {
    this.heading = createElement("h2");
    this.reason = createElement("p", { className: "alert" });
    this.figures = createElement("div");
    this.parameters = createElement("div");
    this.qpuFigure = createElement("select", { ariaLabel: "Figure", onchange: () => this.drawQpus() });
    this.charts = {
      map: new Chart("Partition and links"),
      qpus: new Chart("By QPU", { controls: [this.qpuFigure] }),
      occupancy: new Chart("Occupancy over time"),
      ages: new Chart("Pair ages"),
      outcomes: new Chart("Outcomes"),
    };
    const parameters = createElement("details", {}, createElement("summary", {}, "Parameters"), this.parameters);
    this.element = createElement(
      "section",
      { id: "detail" },
      this.heading,
      this.reason,
      createElement("div", { className: "card" }, this.figures, parameters),
      createElement("div", { className: "grid" }, ...Object.values(this.charts).map((chart) => chart.element)),
    );
  }

  show(result, label) {
    this.result = result;
    this.reason.textContent = result.reason ?? "";
    this.figures.replaceChildren(createDefinitionList(listFigures(result)));
    const formatValue = (value) => (Array.isArray(value) ? JSON.stringify(value).slice(0, 200) : `${value ?? MISSING}`);
    const parameters = Object.entries(result.parameters).map(([key, value]) => [key, formatValue(value)]);
    this.parameters.replaceChildren(createDefinitionList(parameters));
    setOptions(this.qpuFigure, Object.entries(QPU_FIGURES).filter(([key]) => buildQpuChart(result, key)));
    this.charts.map.draw(buildPartitionMap(result), `Initial placement; ${describeShots([result]).toLowerCase()}`);
    this.charts.occupancy.draw(buildOccupancyChart(result), PILOT_CAPTION);
    this.charts.ages.draw(buildPairAgeChart(result), PILOT_CAPTION);
    this.charts.outcomes.draw(buildOutcomeChart(result), describeShots([result]));
    this.drawQpus();
    this.heading.textContent = `Configuration #${result.index}${label && `: ${label}`}`;
  }

  drawQpus() {
    this.charts.qpus.draw(buildQpuChart(this.result, this.qpuFigure.value), describeShots([this.result]));
  }
}

class SweepView {
  /** `loadDetails(index)` resolves to one configuration's detailed result. */
  constructor(container, loadDetails) {
    this.loadDetails = loadDetails;
    this.selectedIndex = null;
    this.heading = createElement("h1");
    this.status = createElement("span");
    this.uncommittedShots = createElement("span");
    this.verdict = createElement("p", { id: "verdict" });
    this.ranking = createElement("div", { id: "ranking", className: "scroll" });
    this.group = createElement("select", { id: "group", onchange: () => this.drawGroup(null) });
    this.metric = createElement("select", { id: "metric", onchange: () => this.drawCharts() });
    this.key = createElement("select", { id: "key", ariaLabel: "Swept key", onchange: () => this.drawCharts() });
    const onSelect = (index) => this.selectConfiguration(index);
    this.charts = {
      ebits_per_shot: new Chart("Accuracy against ebits", { onSelect }),
      mean_duration_s: new Chart("Accuracy against duration", { onSelect }),
      key: new Chart("Accuracy against a swept key", { onSelect, controls: [this.key] }),
      faults: new Chart("Expected faults by source", { onSelect }),
    };
    this.detail = new DetailView();
    container.replaceChildren(
      this.heading,
      createElement("p", { className: "muted" }, this.status, this.uncommittedShots),
      createElement(
        "div",
        { className: "controls" },
        createElement("label", {}, "Compare cuts at ", this.group),
        createElement("label", {}, "Plot ", this.metric),
      ),
      createElement("div", { className: "card" }, this.verdict, this.ranking),
      createElement("div", { className: "grid" }, ...Object.values(this.charts).map((chart) => chart.element)),
      this.detail.element,
    );
  }

  /** Draws an overview. A later one of the same sweep keeps the user's selections. */
  show({ results, comparison }) {
    this.comparison = comparison;
    const rows = results.configurations.map((result, position) => ({
      ...result,
      ...comparison.configurations[position],
    }));
    this.rows = new Map(rows.map((row) => [row.index, row]));
    const shots = formatShots({
      committed_shots: sumValues(rows.map((row) => row.committed_shots)),
      requested_shots: sumValues(rows.map((row) => row.requested_shots)),
    });
    const states = [...groupValues(rows, (row) => row.state)].map(([state, members]) => `${members.length} ${state}`);
    this.heading.textContent = results.name;
    this.status.textContent = results.sweep_id
      ? `Sweep ${results.sweep_id}: ${results.state}. ${shots} shots committed. Configurations: ${states.join(", ")}.`
      : "Plans only: every figure is a prediction.";
    this.updateControls(rows);
    return this.drawGroup(this.selectedIndex);
  }

  showUncommittedShots(count) {
    this.uncommittedShots.textContent = count ? ` ${formatNumber(count)} more shots are decoded in unfinished batches.` : "";
  }

  updateControls(rows) {
    const { groups, varying_keys: keys, row_keys: rowKeys } = this.comparison;
    const groupOptions = groups.map((group, position) => [String(position), group.label]);
    setOptions(this.group, [...groupOptions, [ALL_GROUPS, "all values"]]);
    this.group.parentElement.hidden = groups.length === 1;
    const hasValues = (metric) => rows.some((row) => metric.getPoint(row)[0] != null);
    const metrics = Object.entries(METRICS).filter(([, metric]) => hasValues(metric));
    const hadRates = this.metric.options[0]?.value === "rate";
    setOptions(this.metric, metrics.map(([name, metric]) => [name, metric.title]));
    if (!hadRates) this.metric.selectedIndex = 0;
    const orderedKeys = [...keys.filter((key) => !rowKeys.includes(key)).reverse(), ...rowKeys];
    setOptions(this.key, orderedKeys.map((key) => [key, key]));
  }

  getGroups() {
    const { groups } = this.comparison;
    return this.group.value === ALL_GROUPS ? groups : [groups[Number(this.group.value)]];
  }

  getRows(indices) {
    return [...new Set(indices)].map((index) => this.rows.get(index));
  }

  drawGroup(selectedIndex) {
    this.drawCharts();
    return this.selectConfiguration(selectedIndex);
  }

  /** With null, shows the details of the best configuration. */
  async selectConfiguration(index) {
    this.selectedIndex = index;
    const [{ ranking, unranked }] = this.getGroups();
    const shownIndex = (this.shownIndex = index ?? ranking[0] ?? unranked[0]);
    this.drawRanking();
    const result = await this.loadDetails(shownIndex);
    if (shownIndex === this.shownIndex) this.detail.show(result, this.rows.get(shownIndex).label);
  }

  drawRanking() {
    const groups = this.getGroups();
    const keys = groups.length > 1 ? this.comparison.varying_keys : this.comparison.row_keys;
    const rows = groups.flatMap((group) =>
      this.getRows([...group.ranking, ...group.unranked, ...group.references]).map((row) => ({
        ...row,
        rank: group.ranking.indexOf(row.index) + 1,
        notes: listNotes(row, group).filter(Boolean).join("; "),
      })),
    );
    const columns = [
      { title: "Rank", getCell: (row) => row.rank || "" },
      { title: "#", getCell: (row) => row.index },
      ...keys.map((key) => ({ title: key.split(".").pop(), getCell: (row) => (row.is_uncut ? "" : row.values[key]) })),
      { title: "State", getCell: (row) => (row.state === "completed" ? "" : row.state) },
      { title: "Shots", getCell: formatShots },
      { title: "Discards", getCell: (row) => formatNumber(row.discards || null) },
      { title: "Errors", getCell: (row) => formatNumber(row.confidence_interval && row.errors) },
      { title: "Error rate", getCell: (row) => formatRate(row.logical_error_rate) },
      { title: "95% interval", getCell: (row) => formatInterval(row.confidence_interval) },
      { title: "Predicted", getCell: (row) => formatRate(row.predicted_error_rate) },
      { title: "Impossible", getCell: (row) => formatRate(row.impossible_fraction) },
      { title: "Ebits", getCell: (row) => formatNumber(row.ebits_per_shot) },
      { title: "Duration", getCell: (row) => formatTime(row.mean_duration_s) },
      { title: "Faults", getCell: (row) => formatNumber(row.points.faults?.[0]) },
      { title: "Notes", getCell: (row) => row.notes, isText: true },
    ];
    const onSelect = (row) => this.selectConfiguration(row.index);
    const isSelected = (row) => row.index === this.shownIndex;
    this.ranking.replaceChildren(createTable(columns, rows, { onSelect, isSelected }));
    this.verdict.textContent = groups.length > 1 ? "Cuts are ranked within each set of values." : groups[0].verdict;
  }

  /** Returns the series along `key` that pass through `rows`, named by the keys that tell them apart. */
  listSeries(rows, key) {
    const otherKeys = this.comparison.varying_keys.filter((other) => other !== key);
    const namingKeys = otherKeys.filter((other) => rows.some((row) => row.values[other] !== rows[0].values[other]));
    const cuts = [...this.rows.values()].filter((row) => !row.is_uncut);
    const identifySeries = (row) => JSON.stringify(otherKeys.map((other) => row.values[other]));
    const series = groupValues(cuts, identifySeries);
    const identities = [...new Set(rows.map(identifySeries))];
    return identities.map((id) => [describeValues(series.get(id)[0], namingKeys) || "cut", series.get(id)]);
  }

  drawCharts() {
    const groups = this.getGroups();
    const metric = METRICS[this.metric.value] ?? METRICS.rate;
    const ranked = this.getRows(groups.flatMap((group) => [...group.ranking, ...group.unranked]));
    const rows = [...ranked].sort((a, b) => a.index - b.index); // A cut keeps its colour as ranks change.
    const references = this.getRows(groups.flatMap((group) => group.references));
    const describe = (members) => {
      if (metric === METRICS.faults || metric === METRICS.predicted) return PILOT_CAPTION;
      const hasBound = members.some((row) => row.logical_error_rate === 0);
      return `${describeShots(members)}; 95% intervals${hasBound ? "; \u25bd upper bound at zero errors" : ""}`;
    };
    const getSeriesName = (row) => describeValues(row, this.comparison.row_keys) || "cut";
    for (const [costKey, costTitle] of Object.entries(COST_TITLES)) {
      const fronts = groups.map((group) => this.getRows(group.pareto_fronts_by_metric[this.metric.value]?.[costKey] ?? []));
      const figure = buildCostChart({ rows, references, fronts, metric, getSeriesName, costKey, costTitle });
      this.charts[costKey].draw(figure, describe(rows));
    }
    const key = this.key.value;
    const series = key ? this.listSeries(rows, key) : [];
    const members = series.flatMap(([, seriesRows]) => seriesRows);
    // The uncut circuit is one horizontal line only if the key leaves it unchanged.
    const isReferenceConstant = /^(plan|network|link|budget)\./.test(key);
    const keyFigure = buildKeyChart({ series, references: isReferenceConstant ? references : [], metric, key });
    this.charts.key.draw(keyFigure, describe(members));
    this.charts.faults.draw(buildFaultChart([...ranked, ...references]), PILOT_CAPTION);
  }
}
