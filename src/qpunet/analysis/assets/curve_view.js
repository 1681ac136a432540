// Curves against a key that the user chooses, and the fits. The comparison's `axes` hold the curves.
// Each filter of an axis either makes series or is held at one value.
"use strict";

const EACH_VALUE = "*";
const MAX_DEFAULT_SERIES_COUNT = 8;

function nameCurve(curve, keys) {
  return keys.map((key) => curve.values[key]).join(", ") || "cut";
}

/** Returns the filters that make series by default: those most often compared, while they fit a legend. */
function listDefaultSeriesKeys({ curves, filter_keys: keys }, rowKeys) {
  const scoreKey = (key) => 2 * (key === "circuit.distance") + rowKeys.includes(key);
  const chosen = [];
  for (const key of keys.toSorted((a, b) => scoreKey(b) - scoreKey(a))) {
    const seriesCount = listDistinct(curves.map((curve) => nameCurve(curve, [...chosen, key]))).length;
    if (!chosen.length || seriesCount <= MAX_DEFAULT_SERIES_COUNT) chosen.push(key);
  }
  return chosen;
}

/** Applies each filter's setting. Returns the `curves`, their `seriesKeys`, the `filters` and the `controls`. */
function selectCurves(axis, rowKeys) {
  const defaultKeys = listDefaultSeriesKeys(axis, rowKeys);
  const selection = { curves: axis.curves, seriesKeys: [], filters: [], controls: [] };
  for (const key of axis.filter_keys) {
    const options = listDistinct(axis.curves.map((curve) => curve.values[key])).map((text) => [`=${text}`, text]);
    const fallback = defaultKeys.includes(key) ? EACH_VALUE : options[0][0];
    const [value, control] = createChoice(`at.${key}`, key, [[EACH_VALUE, "a series for each"], ...options], fallback);
    selection.controls.push(control);
    if (value === EACH_VALUE) {
      selection.seriesKeys.push(key);
    } else {
      selection.filters.push(value.slice(1));
      selection.curves = selection.curves.filter((curve) => curve.values[key] === value.slice(1));
    }
  }
  return selection;
}

function createCurveChart({ comparison, metrics, getRow, onSelect }) {
  const { axes, varying_keys: keys } = comparison;
  if (!axes.length || !metrics.length) return null;
  const isPerRound = keys.includes("circuit.rounds") && metrics.includes("round_rate");
  const metricOptions = metrics.map((name) => [name, METRIC_TITLES[name]]);
  const [metric, metricControl] = createChoice("y", "y axis", metricOptions, isPerRound ? "round_rate" : metrics[0]);
  const [key, keyControl] = createChoice("x", "x axis", axes.map((axis) => [axis.key, axis.key]));
  const axis = axes.find((entry) => entry.key === key);
  const { curves, seriesKeys, filters, controls } = selectCurves(axis, comparison.row_keys);
  const series = curves.map((curve) => [nameCurve(curve, seriesKeys), curve.indices.map(getRow)]);
  const fixed = [...filters, comparison.fixed_label].join(", ");
  const figure = { ...buildCurveFigure({ series, getRow, keys, metric, axis }), fixed };
  return createChart("curves", "Curves", figure, { controls: [metricControl, keyControl, controls], onSelect });
}

function formatFittedValue(figure) {
  return figure ? `${formatNumber(figure.value)} (${figure.confidence_interval.map(formatNumber).join(" to ")})` : MISSING;
}

function createFitTable({ fits, leftOut }) {
  const listFactors = (fit) =>
    fit.suppression_factors.map((factor) =>
      createBlock("factor", fit.x_key && createElement("span", { className: "muted" }, `${factor.x}: `), formatFittedValue(factor)),
    );
  const describeThreshold = (suffix) => (fit) => fit.x_key && (fit[`reason${suffix}`] ?? formatFittedValue(fit[`threshold${suffix}`]));
  const columns = [
    ["Cut", (fit) => fit.label, "text"],
    ["Key", (fit) => fit.x_key],
    ["Threshold, per shot", describeThreshold(""), "text"],
    ["Threshold, per round", (fit) => fit.is_per_round && describeThreshold("_per_round")(fit), "text"],
    ["Suppression per round, from d to d + 2", (fit) => fit.is_per_round && listFactors(fit), "text"],
    ["Suppression per shot, from d to d + 2", (fit) => !fit.is_per_round && listFactors(fit), "text"],
    ["Notes", (fit) => fit.notes.join(" "), "text"],
  ];
  const notes = leftOut.map((entry) => createElement("p", {}, entry.note));
  return createCard("fits", "Fits, with 95% intervals that include the scatter between cuts", createTable(columns, fits), notes);
}
