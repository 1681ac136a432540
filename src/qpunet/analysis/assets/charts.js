// Charts that compare configurations. A `row` is a configuration's result with its entry of the
// comparison. Each build function returns {traces, layout}, or null if there is nothing to draw.
"use strict";

const COLORS = [
  "#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9",
  "#6a3d9a", "#8c6d31", "#e41a1c", "#a6d854", "#444444", "#17becf",
];
const MAX_BAR_COUNT = 24;

/** `getPoint` returns [value, interval]. A rate of zero is drawn at its upper bound. */
const METRICS = {
  rate: {
    title: "Logical error rate per shot",
    getPoint: (row) => [row.points.rate?.[0], row.points.rate?.slice(1, 3)],
  },
  round_rate: {
    title: "Logical error rate per round",
    getPoint: (row) => [row.points.round_rate?.[0], row.points.round_rate?.slice(1, 3)],
  },
  predicted: { title: "Predicted error rate per shot", getPoint: (row) => [row.predicted_error_rate, null] },
  faults: { title: "Expected faults per shot", getPoint: (row) => [row.points.faults?.[0], null] },
};

/** Plotly reads a subset of HTML in every label. */
function escapeLabel(text) {
  return String(text).replaceAll("&", "&amp;").replaceAll("<", "&lt;").replaceAll(">", "&gt;");
}

function buildAxis(title, options = {}) {
  const style = { automargin: true, gridcolor: "#e8ebf0", zeroline: false, exponentformat: "power" };
  return { title: { text: escapeLabel(title), standoff: 10 }, ...style, ...options };
}

class Chart {
  constructor(title, { controls = [], onSelect } = {}) {
    this.title = title;
    this.onSelect = onSelect;
    this.plot = createElement("div", { className: "plot" });
    const buttons = ["svg", "png"].map((format) =>
      createElement("button", { onclick: () => this.download(format) }, format.toUpperCase()),
    );
    const header = createElement("header", {}, createElement("h3", {}, title), ...controls, ...buttons);
    this.element = createElement("section", { className: "card" }, header, this.plot);
  }

  download(format) {
    const filename = this.title.toLowerCase().replaceAll(" ", "-");
    Plotly.downloadImage(this.plot, { format, filename, scale: format === "png" ? 3 : 1 });
  }

  /** `caption` is part of the plot, so that an exported image states its shots too. */
  draw(figure, caption) {
    this.element.hidden = !figure;
    if (!figure) return;
    const isNew = !this.plot.data;
    const layout = {
      title: { text: escapeLabel(caption), font: { size: 12, color: "#5d6877" }, x: 0.005, y: 0.985 },
      margin: { t: 32, r: 16, b: 44, l: 56 },
      legend: { orientation: "h", yref: "container", y: 0, yanchor: "bottom", font: { size: 11 } },
      colorway: COLORS,
      hovermode: "closest",
      ...figure.layout,
    };
    const modeBarButtons = [["zoom2d", "pan2d", "resetScale2d"]];
    Plotly.react(this.plot, figure.traces, layout, { responsive: true, displaylogo: false, modeBarButtons });
    if (isNew && this.onSelect) {
      this.plot.on("plotly_click", ({ points: [point] }) => {
        if (point.customdata != null) this.onSelect(point.customdata);
      });
    }
  }
}

function getHeight(row, metric) {
  const [value, interval] = metric.getPoint(row);
  return value === 0 && interval ? interval[1] : value;
}

function describeRow(row) {
  const lines = [`#${row.index} ${row.label}`];
  if (row.confidence_interval) {
    lines.push(`${formatRate(row.logical_error_rate)} (${formatInterval(row.confidence_interval)})`);
    lines.push(`${formatNumber(row.errors)} errors in ${formatShots(row)} shots`);
  }
  return lines.map(escapeLabel).join("<br>");
}

function buildPointTrace(rows, getX, metric, name, color) {
  const points = rows.map(metric.getPoint);
  const isBound = ([value, interval]) => value === 0 && interval != null;
  const measureBar = (side) =>
    points.map(([value, interval]) => (value && interval ? Math.abs(interval[side] - value) : 0));
  return {
    name: escapeLabel(name),
    mode: "markers",
    x: rows.map(getX),
    y: rows.map((row) => getHeight(row, metric)),
    error_y: { array: measureBar(1), arrayminus: measureBar(0), color, thickness: 1, width: 2 },
    marker: { color, size: 9, symbol: points.map((p) => (isBound(p) ? "triangle-down-open" : "circle")) },
    customdata: rows.map((row) => row.index),
    hovertext: rows.map(describeRow),
    hoverinfo: "text",
  };
}

/** Horizontal lines across the plot. Unlike shapes, traces are fitted into the axis range. */
function buildReferenceTraces(references, metric) {
  const drawn = references.filter((row) => getHeight(row, metric) > 0);
  return drawn.map((row) => ({
    name: `uncut #${row.index}${metric.getPoint(row)[0] === 0 ? " (upper bound)" : ""}`,
    mode: "lines",
    xaxis: "x2",
    x: [0, 1],
    y: [getHeight(row, metric), getHeight(row, metric)],
    line: { color: "#1c2430", width: 1, dash: "dash" },
    hoverinfo: "skip",
  }));
}

/** Over one to three decades Plotly labels every digit, and the labels overlap. */
function buildLogAxis(title, traces) {
  const heights = traces.flatMap((trace) => trace.y).filter((height) => height > 0);
  const decades = Math.log10(Math.max(...heights) / Math.min(...heights));
  const ticks = decades > 0.5 && decades < 4 ? { dtick: "D2" } : { dtick: null };
  return buildAxis(title, { type: "log", minorloglabels: "complete", tickformat: ".3~e", ...ticks });
}

function buildMetricFigure(traces, xAxis, metric, references, seriesCount) {
  const allTraces = [...traces, ...buildReferenceTraces(references, metric)];
  const layout = {
    xaxis: xAxis,
    xaxis2: { overlaying: "x", visible: false, range: [0, 1], fixedrange: true },
    yaxis: metric === METRICS.faults ? buildAxis(metric.title) : buildLogAxis(metric.title, allTraces),
    showlegend: seriesCount <= COLORS.length,
  };
  return { traces: allTraces, layout };
}

/** `fronts` are lists of rows by rising cost. */
function buildCostChart({ rows, references, fronts, metric, getSeriesName, costKey, costTitle }) {
  const isDrawn = (row) => getHeight(row, metric) != null && row[costKey] != null;
  const series = [...groupValues(rows.filter(isDrawn), getSeriesName)];
  if (!series.length) return null;
  const frontPoints = fronts.flatMap((front) => [...front.filter(isDrawn), null]);
  const frontTrace = {
    name: "Pareto front",
    mode: "lines+markers",
    x: frontPoints.map((row) => row && row[costKey]),
    y: frontPoints.map((row) => row && getHeight(row, metric)),
    line: { color: "#9aa4b2", shape: "hv", width: 1.5 },
    marker: { symbol: "circle-open", size: 16 },
    hoverinfo: "skip",
  };
  const traces = series.map(([name, members], position) =>
    buildPointTrace(members, (row) => row[costKey], metric, name, COLORS[position % COLORS.length]),
  );
  const xAxis = buildAxis(costTitle, { exponentformat: "none" });
  return buildMetricFigure([frontTrace, ...traces], xAxis, metric, references, series.length);
}

/** `series` are [name, rows] entries whose rows differ only in `key`. */
function buildKeyChart({ series, references, metric, key }) {
  const drawn = series
    .map(([name, rows]) => [name, rows.filter((row) => getHeight(row, metric) != null)])
    .filter(([, rows]) => rows.length);
  if (!drawn.length) return null;
  const isNumeric = drawn.every(([, rows]) => rows.every((row) => typeof row.parameters[key] === "number"));
  const getX = (row) => (isNumeric ? row.parameters[key] : escapeLabel(row.values[key]));
  const traces = drawn.map(([name, rows], position) => {
    const ordered = isNumeric ? [...rows].sort((a, b) => getX(a) - getX(b)) : rows;
    const trace = buildPointTrace(ordered, getX, metric, name, COLORS[position % COLORS.length]);
    return { ...trace, mode: isNumeric ? "lines+markers" : "markers", line: { width: 1.5 } };
  });
  const xAxis = buildAxis(key, { type: isNumeric ? "linear" : "category" });
  return buildMetricFigure(traces, xAxis, metric, references, drawn.length);
}

function buildFaultChart(allRows) {
  const rows = allRows.filter((row) => row.plan?.expected_faults).slice(0, MAX_BAR_COUNT);
  if (!rows.length) return null;
  const traces = Object.keys(rows[0].plan.expected_faults).map((source) => ({
    type: "bar",
    name: source.replaceAll("_", " "),
    x: rows.map((row) => (row.is_uncut ? `uncut #${row.index}` : `#${row.index}`)),
    y: rows.map((row) => row.plan.expected_faults[source]),
    customdata: rows.map((row) => row.index),
    hovertext: rows.map((row) => escapeLabel(row.label)),
  }));
  const xTitle = allRows.length > MAX_BAR_COUNT ? `First ${MAX_BAR_COUNT} configurations` : "Configuration";
  const xAxis = buildAxis(xTitle, { type: "category" });
  return { traces, layout: { barmode: "stack", xaxis: xAxis, yaxis: buildAxis(METRICS.faults.title) } };
}
