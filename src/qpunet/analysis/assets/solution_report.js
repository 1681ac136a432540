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
  return buildAxis(key + unit, { type: isLogarithmic ? "log" : "linear" });
}

/** Each of `points` is [x, y, [low, high]]. */
function buildIntervalTrace(name, index, points, symbol) {
  const color = COLORS[index % COLORS.length];
  const [arrayminus, array] = [0, 1].map((end) => points.map(([, y, interval]) => Math.abs((interval?.[end] ?? y) - y)));
  const [x, y] = [0, 1].map((axis) => points.map((point) => point[axis]));
  return { name, x, y, legendgroup: name, mode: "lines+markers", line: { color }, marker: { color, symbol, size: 8 }, error_y: { array, arrayminus } };
}

/** Returns the values of the solved key that suffice, as [low, high], or null. */
function findSufficientRange({ value, confidence_interval: interval, sufficient_value: sufficient, points }) {
  if (sufficient === null) return null;
  const met = points.filter((point) => point.confidence_interval_per_round?.[1] < study.target);
  const values = [...met.map((point) => point.value), ...(interval ? [value] : [])];
  return [Math.min(...values), Math.max(...values)].map((end) => Math.max(end, plottedRange[0]));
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
    const outline = [0, 1].flatMap((end) => (end ? reached.toReversed() : reached).map((s) => [getX(s), findSufficientRange(s)[end]]));
    const [x, y] = [0, 1].map((axis) => outline.map((point) => point[axis]));
    const region = { ...shared, x, y, mode: "none", fill: "toself", fillcolor: `${line.line.color}22` };
    const crosses = { ...shared, x: missed.flatMap((s) => [getX(s), getX(s)]), y: missed.flatMap(() => plottedRange) };
    return [region, line, { ...crosses, mode: "markers", marker: { ...line.marker, symbol: "x" } }];
  });
  const categories = { type: "category", categoryorder: "array", categoryarray: [...new Set(solutions.map(getX))] };
  const xaxis = { ...buildKeyAxis(xKey, solutions.map(getX)), ...(!isNumeric && categories) };
  const note = "Shaded hardware suffices. Bars are 95% intervals. Crosses: no value in the range is shown to suffice.";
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
  const layout = { xaxis: buildKeyAxis(study.key, plottedRange), yaxis: buildAxis("Logical error rate per round", { type: "log" }) };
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
