// Draws the answers of `solve` that report.html embeds.
"use strict";

const study = JSON.parse(document.getElementById("overview").textContent);
const solutions = study.solutions.map((solution, index) => ({ ...solution, labels: study.labels[index] }));
const plottedRange = findPlottedRange();

/** A logarithmic axis has no zero, so a range from zero is drawn from its lowest positive measurement. */
function findPlottedRange() {
  const lowest = Math.min(...solutions.flatMap(({ points }) => points.map(({ value }) => value || Infinity)));
  return study.range[1] >= 10 * lowest ? [lowest, study.range[1]] : study.range;
}

function nameSolution(solution, omittedKey) {
  const keys = study.swept_keys.filter((key) => key !== omittedKey && solution.labels[key]);
  return keys.map((key) => solution.labels[key]).join(", ") || solution.parameters.circuit;
}

function buildKeyAxis(key, values) {
  const isLogarithmic = Math.min(...values) > 0 && Math.max(...values) >= 10 * Math.min(...values);
  const unit = /(_time|t1|t2|cutoff|max_duration)$/.test(key) ? " (s)" : "";
  const dtick = Math.max(...values) > 1000 * Math.min(...values) ? 1 : "D2";
  return buildAxis(key + unit, isLogarithmic ? { type: "log", dtick, tickformat: "~g" } : { type: "linear" });
}

/** Each of `points` is [x, y, [low, high]]. */
function buildIntervalTrace(name, index, points, symbol) {
  const color = COLORS[index % COLORS.length];
  const [arrayminus, array] = [0, 1].map((end) => points.map(([, y, interval]) => Math.abs((interval?.[end] ?? y) - y)));
  const [x, y] = [0, 1].map((axis) => points.map((point) => point[axis]));
  return { name, x, y, legendgroup: name, mode: "lines+markers", line: { color }, marker: { color, symbol, size: 8 }, error_y: { array, arrayminus } };
}

/** Returns [low, high] of the consecutive measurements around `sufficient_value` that meet the target, or null. */
function findSufficientRange({ sufficient_value: sufficient, points }) {
  if (sufficient === null) return null;
  const isUnmet = (point) => !(point.confidence_interval_per_round?.[1] < study.target);
  const start = points.findLastIndex((point) => point.value < sufficient && isUnmet(point)) + 1;
  const stop = points.findIndex((point) => point.value > sufficient && isUnmet(point));
  return [points[start], points.at(stop < 0 ? -1 : stop - 1)].map(({ value }, _, ends) => Math.max(value, Math.min(ends[1].value, plottedRange[0])));
}

function buildBoundaryFigure(xKey) {
  const isNumeric = solutions.every((solution) => typeof solution.parameters[xKey] === "number");
  const getX = (solution) => (isNumeric ? solution.parameters[xKey] : escapeLabel(solution.parameters[xKey]));
  const series = Map.groupBy(solutions, (solution) => nameSolution(solution, xKey));
  const traces = [...series].flatMap(([name, members], index) => {
    if (isNumeric) members.sort((a, b) => getX(a) - getX(b));
    const line = buildIntervalTrace(name, index, members.map((s) => [getX(s), s.value, s.confidence_interval]));
    const reached = members.filter(findSufficientRange);
    const missed = members.filter((solution) => solution.value === null && !findSufficientRange(solution));
    const shared = { legendgroup: name, showlegend: false, hoverinfo: "skip" };
    // Nothing is measured between two configurations, so each has its own band.
    const x = reached.flatMap((solution) => [getX(solution), getX(solution), null]);
    const y = reached.flatMap((solution) => [...findSufficientRange(solution), null]);
    const color = `${line.line.color}44`;
    const region = { ...shared, x, y, mode: "lines+markers", line: { color, width: 24 }, marker: { symbol: "line-ew", size: 17, line: { color, width: 3 } } };
    const crosses = { ...shared, x: missed.flatMap((s) => [getX(s), getX(s)]), y: missed.flatMap(() => plottedRange) };
    return [region, line, { ...crosses, mode: "markers", marker: { ...line.marker, symbol: "x" } }];
  });
  const categories = { type: "category", categoryorder: "array", categoryarray: [...new Set(solutions.map(getX))] };
  const xaxis = { ...buildKeyAxis(xKey, solutions.map(getX)), ...(!isNumeric && categories) };
  const note = "Shaded hardware suffices at every measured value. Bars are 95% intervals. Crosses: no value in the range is shown to suffice.";
  return { title: study.title, fixed: "", note, traces, layout: { xaxis, yaxis: buildKeyAxis(study.key, plottedRange) } };
}

function buildMeasurementFigure() {
  const traces = solutions.map((solution, index) => {
    const measured = solution.points.filter((point) => point.confidence_interval_per_round);
    const points = measured.map(({ value, logical_error_rate_per_round: rate, confidence_interval_per_round: interval }) =>
      rate ? [value, rate, interval] : [value, interval[1]],
    );
    const getSymbol = (point) => (point.is_estimated ? "diamond-open" : "circle");
    const symbols = measured.map((point) => (point.logical_error_rate_per_round ? getSymbol(point) : "triangle-down"));
    return buildIntervalTrace(nameSolution(solution), index, points, symbols);
  });
  traces.push({ name: "target", x: plottedRange, y: [study.target, study.target], mode: "lines", line: { color: "#444", dash: "dash" } });
  const note = "Circles are sampled, open diamonds estimated, and triangles upper bounds. Bars are 95% intervals.";
  const layout = { xaxis: buildKeyAxis(study.key, plottedRange), yaxis: buildAxis("Logical error rate per round", { type: "log", minorloglabels: "complete" }) };
  return { title: "The measurements of the search", fixed: "", note, traces, layout };
}

function createPage() {
  const columns = Object.keys(study.rows[0]).map((title) => [title, (row) => row[title], title === "note" ? "text" : ""]);
  const numericKey = study.swept_keys.findLast((key) => typeof solutions[0].parameters[key] === "number");
  const [xKey, controls] = createChoice("boundary-key", "Horizontal axis", study.swept_keys.map((key) => [key, key]), numericKey);
  return [
    createElement("h2", {}, study.name),
    createCard("solutions", study.title, createTable(columns, study.rows)),
    xKey && createChart("boundary", "Hardware that suffices", buildBoundaryFigure(xKey), { controls }),
    createChart("measurements", "Measurements", buildMeasurementFigure()),
  ];
}

renderPage();
