// Draws the answers of `solve` that report.html embeds.
"use strict";

const MAX_TICK_COUNT = 12;

const study = JSON.parse(document.getElementById("overview").textContent);
const solutions = study.solutions.map((solution, index) => ({ ...solution, labels: study.labels[index], isEstimated: study.are_estimated[index] }));
const keyScale = buildScale(
  describeKey(study.key),
  [...study.range, ...solutions.flatMap(({ value, points }) => [value ?? study.range[0], ...points.map((point) => point.value)])],
);

function describeKey(key) {
  return key + (study.time_keys.includes(key) ? " (s)" : "");
}

function addMargins(low, high) {
  const margin = 0.05 * (high - low || 1);
  return [low - margin, high + margin];
}

/**
 * Returns an `axis` on which each of `values` has a position, `getPosition(value)`, and `isDetached(value)`.
 * A logarithmic axis has a tick for zero below its other values, and no line may lead to it.
 */
function buildScale(title, values, isAlwaysLogarithmic = false) {
  const [lowest, highest] = [Math.min(...values.filter((value) => value > 0)), Math.max(...values)];
  if (!isAlwaysLogarithmic && highest < MIN_LOG_AXIS_RATIO * lowest) {
    const range = addMargins(Math.min(...values), highest);
    return { axis: buildAxis(title, { type: "linear", range }), getPosition: (value) => value, isDetached: () => false };
  }
  const [first, last] = [Math.floor(Math.log10(lowest)), Math.ceil(Math.log10(highest * 1.001))];
  const step = Math.ceil((last - first) / MAX_TICK_COUNT);
  const exponents = Array.from({ length: Math.ceil((last - first) / step) + 1 }, (_, index) => first + index * step);
  const candidates = exponents.flatMap((exponent) => (last - first > 4 ? [1] : [1, 2, 5]).map((digit) => Number(`${digit}e${exponent}`)));
  const ticks = candidates.slice(candidates.findLastIndex((tick) => tick <= lowest * 1.001), candidates.findIndex((tick) => tick >= highest) + 1);
  const zeroPosition = ticks[0] / Math.max(2, (ticks.at(-1) / ticks[0]) ** 0.2);
  const getPosition = (value) => (value === 0 ? zeroPosition : value);
  if (values.includes(0)) ticks.unshift(0);
  const tickvals = ticks.map(getPosition);
  const ticktext = ticks.map((tick) => (tick && (tick < 1e-3 || tick > 1e4) ? tick.toExponential() : String(tick)));
  const range = addMargins(Math.log10(tickvals[0]), Math.log10(tickvals.at(-1)));
  return { axis: buildAxis(title, { type: "log", tickvals, ticktext, range }), getPosition, isDetached: (value) => value === 0 };
}

function nameSolution(solution, omittedKey) {
  const keys = study.swept_keys.filter((key) => key !== omittedKey && solution.labels[key]);
  return keys.map((key) => solution.labels[key]).join(", ") || solution.parameters.circuit;
}

/** Each of `points` is {x, y, interval, symbol, text, isDetached}, at its position on the axes. */
function buildIntervalTrace(name, index, points, mode) {
  const color = COLORS[index % COLORS.length];
  const separated = points.flatMap((point, position) => (position && (point.isDetached || points[position - 1].isDetached) ? [{ x: point.x, y: null }, point] : [point]));
  const [arrayminus, array] = [0, 1].map((end) => separated.map(({ y, interval }) => Math.abs((interval?.[end] ?? y) - y)));
  const [x, y, symbol, hovertext] = ["x", "y", "symbol", "text"].map((field) => separated.map((point) => point[field]));
  return { name, x, y, hovertext, hoverinfo: "text", legendgroup: name, mode, line: { color }, marker: { color, symbol, size: 8 }, error_y: { array, arrayminus } };
}

/** Returns the bands of `sufficient_ranges`, and a mark for each value that is measured to suffice. */
function buildBandTraces(members, getX, color) {
  const bands = members.flatMap((solution) => solution.sufficient_ranges.map(([low, high]) => ({
    x: getX(solution),
    points: solution.points.filter(({ value }) => low <= value && value <= high),
  })));
  const [lows, highs] = [0, -1].map((end) => bands.map(({ points }) => keyScale.getPosition(points.at(end).value)));
  const shape = bands.map(({ points }) => (points.some((point) => point.is_estimated) ? "/" : ""));
  const band = {
    type: "bar",
    x: bands.map(({ x }) => x),
    base: lows,
    y: highs.map((high, index) => high - lows[index]),
    marker: { color: `${color}44`, line: { color: `${color}88`, width: 1 }, pattern: { shape, fgcolor: `${color}44`, solidity: 0.5 } },
  };
  const marks = {
    x: bands.flatMap(({ x, points }) => points.map(() => x)),
    y: bands.flatMap(({ points }) => points.map(({ value }) => keyScale.getPosition(value))),
    mode: "markers",
    marker: { symbol: "line-ew", size: 14, line: { color, width: 2 } },
  };
  return [band, marks];
}

/** Nothing is measured between two configurations, so the axis has categories, in which each series has its own column. */
function buildBoundaryFigure(xKey) {
  const getNumber = ({ parameters }) => (parameters[xKey] === "inf" ? Number.MAX_VALUE : parameters[xKey]);
  const isOrdered = solutions.every((solution) => typeof getNumber(solution) === "number");
  const sorted = solutions.toSorted((a, b) => (isOrdered ? getNumber(a) - getNumber(b) : 0));
  const getText = ({ labels }) => wrapLabel(labels[xKey].replace(/^[^=]*=/, "") || MISSING, 200).join("<br>");
  const getX = (solution) => (typeof solution.parameters[xKey] === "number" ? solution.parameters[xKey] : getText(solution));
  const { getPosition } = keyScale;
  const traces = [...Map.groupBy(sorted, (solution) => nameSolution(solution, xKey))].flatMap(([name, members], index) => {
    const points = members.map((solution) => ({
      x: getX(solution),
      y: getPosition(solution.value),
      interval: solution.confidence_interval?.map(getPosition),
      symbol: solution.isEstimated ? "diamond-open" : "circle",
      text: `${solution.isEstimated ? "est. " : ""}${formatNumber(solution.value)}`,
    }));
    const line = buildIntervalTrace(name, index, points, isOrdered ? "lines+markers" : "markers");
    const missed = members.filter((solution) => solution.value === null && solution.sufficient_value === null);
    const crosses = {
      x: missed.flatMap((solution) => [getX(solution), getX(solution)]),
      y: missed.flatMap(() => study.range.map(getPosition)),
      mode: "markers",
      marker: { ...line.marker, symbol: missed.flatMap(({ isEstimated }) => Array(2).fill(isEstimated ? "x-open" : "x")) },
    };
    const shared = { legendgroup: name, showlegend: false, hoverinfo: "skip" };
    const [band, marks] = buildBandTraces(members, getX, line.line.color);
    return [{ ...band, ...shared }, line, { ...crosses, ...shared }, { ...marks, ...shared }].map((trace) => ({ ...trace, offsetgroup: String(index) }));
  });
  const categories = listDistinct(sorted.map(getX));
  const xaxis = buildAxis(describeKey(xKey), { type: "category", categoryarray: categories, range: [-0.5, categories.length - 0.5] });
  const notes = [
    "Dashes are measured to suffice, and shading joins them where the plan cannot change. Bars are 95% intervals. Crosses: no value in the range is shown to suffice.",
    solutions.some(({ points }) => points.some((point) => point.is_estimated)) && "Open markers and hatching rest on estimated rates.",
    isOrdered && "The horizontal axis is not to scale.",
  ];
  const layout = { xaxis, yaxis: keyScale.axis, barmode: "group", scattermode: "group", bargap: 0.3, scattergap: 0.3 };
  return { title: study.title, fixed: study.fixed_label, note: notes.filter(Boolean).join(" "), traces, layout };
}

function buildMeasurementFigure() {
  const listMeasured = ({ points }) => points.filter((point) => point.confidence_interval_per_round);
  const listHeights = ({ logical_error_rate_per_round: rate, confidence_interval_per_round: interval }) => (rate ? [rate, ...interval] : [interval[1]]);
  const rateScale = buildScale(METRIC_TITLES.round_rate, [study.target, ...solutions.flatMap(listMeasured).flatMap(listHeights)], true);
  const locatePoint = (point) => {
    const { value, logical_error_rate_per_round: rate, confidence_interval_per_round: interval, is_estimated: isEstimated } = point;
    const figures = [rate, ...interval, isEstimated];
    const [height] = listHeights(point);
    return {
      x: keyScale.getPosition(value),
      y: rateScale.getPosition(height),
      interval: rate ? interval.map(rateScale.getPosition) : null,
      symbol: (isUpperBound(figures) ? "triangle-down" : isEstimated ? "diamond" : "circle") + (isEstimated ? "-open" : ""),
      text: `${formatPointOrBound(figures)} at ${value}`,
      isDetached: keyScale.isDetached(value) || rateScale.isDetached(height),
    };
  };
  const traces = solutions.map((solution, index) => buildIntervalTrace(nameSolution(solution), index, listMeasured(solution).map(locatePoint), "lines+markers"));
  const target = { x: study.range.map(keyScale.getPosition), y: [study.target, study.target], hoverinfo: "skip" };
  traces.push({ name: "target", ...target, mode: "lines", line: { color: "#444", dash: "dash" } });
  const note = "Filled markers are sampled, open ones estimated, and triangles upper bounds. Bars are 95% intervals.";
  return { title: "The measurements of the search", fixed: study.fixed_label, note, traces, layout: { xaxis: keyScale.axis, yaxis: rateScale.axis } };
}

function createPage() {
  const columns = Object.keys(study.rows[0]).map((title) => [title, (row) => row[title], title === "note" ? "text" : ""]);
  const numericKey = study.swept_keys.findLast((key) => typeof solutions[0].parameters[key] === "number");
  const [xKey, controls] = createChoice("boundary-key", "Horizontal axis", study.swept_keys.map((key) => [key, key]), numericKey);
  const legend = solutions.some(({ isEstimated }) => isEstimated) && createBlock("muted", "est.: rests on an estimated rate.");
  return [
    createElement("h2", {}, study.name),
    createCard("solutions", study.title, createBlock("muted", study.fixed_label), createTable(columns, study.rows), legend),
    xKey && createChart("boundary", "Hardware that suffices", buildBoundaryFigure(xKey), { controls }),
    createChart("measurements", "Measurements", buildMeasurementFigure()),
  ];
}

renderPage();
