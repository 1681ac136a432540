// Curves against a key that the user chooses, and the fits. Each other dimension of the sweep either
// makes series or is held at one value.
"use strict";

const DISTANCE_KEY = "circuit.distance";
const EACH_VALUE = "*";
const MAX_DEFAULT_SERIES_COUNT = 8;

function describePosition(row, { keys, dependent_keys: dependentKeys }) {
  const isLabelled = keys.length === 1 && keys[0] === "label" && row.parameters.label != null;
  return describeValues(row, isLabelled ? keys : [...keys, ...dependentKeys]) || `no ${keys.join(", ")}`;
}

function nameSeries(row, dimensions) {
  return dimensions.map((dimension) => describePosition(row, dimension)).join(", ") || row.parameters.label || "cut";
}

function countValues(rows, key) {
  return listDistinct(rows.map((row) => row.values[key])).length;
}

/** Prefers numbers to names, many values to few, and a physical quantity to a count. */
function chooseDefaultKey(rows, dimensions) {
  const scoreDimension = ({ keys: [key], is_continuous: isContinuous }) =>
    isContinuous || typeof rows[0].parameters[key] === "number" ? countValues(rows, key) + isContinuous / 2 : 0;
  return dimensions.toSorted((a, b) => scoreDimension(b) - scoreDimension(a))[0].keys[0];
}

/** Returns the dimensions without `xKey`, those first whose values are most often compared. */
function listOtherDimensions({ dimensions, row_keys: rowKeys }, xKey) {
  const scoreDimension = ({ keys: [key] }) => 2 * (key === DISTANCE_KEY) + rowKeys.includes(key);
  return dimensions
    .filter((dimension) => !dimension.dependent_keys.includes(xKey))
    .map(({ keys, dependent_keys: dependentKeys }) => ({
      keys: keys.filter((key) => key !== xKey),
      dependent_keys: keys.includes(xKey) && !xKey.startsWith("plan.") ? [] : dependentKeys, // They would split a line.
    }))
    .filter((dimension) => dimension.keys.length)
    .sort((a, b) => scoreDimension(b) - scoreDimension(a));
}

/** Applies each dimension's setting. Returns [name, rows] `series`, the `filters` and the `controls`. */
function selectSeries(allRows, dimensions) {
  const [seriesDimensions, filters, controls] = [[], [], []];
  let rows = allRows;
  for (const dimension of dimensions) {
    const byPosition = Map.groupBy(rows, (row) => describePosition(row, dimension));
    const options = [...byPosition.keys()].map((position) => [`=${position}`, position]);
    const seriesCount = listDistinct(rows.map((row) => nameSeries(row, [...seriesDimensions, dimension]))).length;
    const fallback = seriesDimensions.length && seriesCount > MAX_DEFAULT_SERIES_COUNT ? options[0][0] : EACH_VALUE;
    const title = dimension.keys.join(", ");
    const [value, control] = createChoice(`at.${title}`, title, [[EACH_VALUE, "a series for each"], ...options], fallback);
    controls.push(control);
    if (value === EACH_VALUE) {
      seriesDimensions.push(dimension);
    } else {
      filters.push(value.slice(1));
      rows = byPosition.get(value.slice(1));
    }
  }
  return { series: [...Map.groupBy(rows, (row) => nameSeries(row, seriesDimensions))], filters, controls };
}

function createCurveChart(sweep) {
  const { comparison, cuts, metrics, getRow, onSelect } = sweep;
  if (!comparison.dimensions.length || !metrics.length) return null;
  const keys = comparison.dimensions.flatMap((dimension) => [...dimension.keys, ...dimension.dependent_keys]);
  const isPerRound = keys.some((key) => shortenKey(key) === "rounds") && metrics.includes("round_rate");
  const metricOptions = metrics.map((name) => [name, METRIC_TITLES[name]]);
  const [metric, metricControl] = createChoice("y", "y axis", metricOptions, isPerRound ? "round_rate" : metrics[0]);
  const keyOptions = keys.map((name) => [name, name]);
  const [key, keyControl] = createChoice("x", "x axis", keyOptions, chooseDefaultKey(cuts, comparison.dimensions));
  const { series, filters, controls } = selectSeries(cuts, listOtherDimensions(comparison, key));
  const fixed = [...filters, comparison.fixed_label].join(", ");
  const figure = { ...buildCurveFigure({ series, getRow, keys, metric, key }), fixed };
  return createChart("curves", "Curves", figure, { controls: [metricControl, keyControl, controls], onSelect });
}

function formatFittedValue(figure) {
  return figure ? `${formatNumber(figure.value)} (${figure.confidence_interval.map(formatNumber).join(" to ")})` : MISSING;
}

function createFitTable({ fits }) {
  const listFactors = (fit) =>
    fit.suppression_factors.map((factor) =>
      createBlock("factor", fit.x_key && createElement("span", { className: "muted" }, `${factor.x}: `), formatFittedValue(factor)),
    );
  const columns = [
    ["Cut", (fit) => fit.label, "text"],
    ["Key", (fit) => fit.x_key],
    ["Threshold, per shot", (fit) => fit.x_key && (fit.reason ?? formatFittedValue(fit.threshold)), "text"],
    ["Threshold, per round", (fit) => formatFittedValue(fit.threshold_per_round), "text"],
    ["Error suppression from distance d to d + 2", listFactors, "text"],
  ];
  return createCard("fits", "Fits, with 95% intervals", createTable(columns, fits));
}
