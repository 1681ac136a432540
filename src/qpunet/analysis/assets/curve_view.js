// Curves against a key that the user chooses, and the fits. The comparison's `axes` hold the curves.
"use strict";

const MAX_DEFAULT_SERIES_COUNT = 8;

function nameCurve(curve, keys) {
  return keys.map((key) => curve.values[key]).join(", ") || "cut";
}

/**
 * Returns the `curves` to draw, the `seriesKeys` that name them, and the `fixed` text of the other keys.
 * The keys that are most often compared make series first. Beyond `maxCount` series, a key keeps its first value.
 */
function selectCurves(allCurves, keys, rowKeys, maxCount) {
  const scoreKey = (key) => 2 * (key === "circuit.distance") + rowKeys.includes(key);
  const selection = { curves: allCurves, seriesKeys: [], fixed: [] };
  for (const key of allCurves.length ? keys.toSorted((a, b) => scoreKey(b) - scoreKey(a)) : []) {
    const { curves, seriesKeys } = selection;
    const countSeries = (names) => listDistinct(curves.map((curve) => nameCurve(curve, names))).length;
    const limit = seriesKeys.length ? Math.max(maxCount, countSeries(seriesKeys)) : Infinity;
    if (countSeries([key]) > 1 && countSeries([...seriesKeys, key]) <= limit) {
      seriesKeys.push(key);
    } else {
      selection.fixed.push(curves[0].values[key]);
      selection.curves = curves.filter((curve) => curve.values[key] === curves[0].values[key]);
    }
  }
  return selection;
}

function createCurveChart({ comparison, metrics, getRow, onSelect }, { isVisible, chosen }) {
  const { axes, varying_keys: keys } = comparison;
  if (!axes.length || !metrics.length) return null;
  const isPerRound = keys.includes("circuit.rounds") && metrics.includes("round_rate");
  const metricOptions = metrics.map((name) => [name, METRIC_TITLES[name]]);
  const [metric, metricControl] = createChoice("y", "y axis", metricOptions, isPerRound ? "round_rate" : metrics[0]);
  const listKeyOptions = ({ key }) => [[key, getKeyTitle(key)], ...(key === FIDELITY_KEY ? [[INFIDELITY_KEY, `${getKeyTitle(INFIDELITY_KEY)}, logarithmic`]] : [])];
  const [key, keyControl] = createChoice("x", "x axis", axes.flatMap(listKeyOptions));
  const axis = axes.find((entry) => entry.key === (key === INFIDELITY_KEY ? FIDELITY_KEY : key));
  const visible = axis.curves.map((curve) => ({ ...curve, rows: curve.indices.map(getRow).filter(isVisible) })).filter(({ rows }) => rows.length);
  const [few, all] = [MAX_DEFAULT_SERIES_COUNT, Infinity].map((count) => selectCurves(visible, axis.naming_keys, comparison.row_keys, count));
  const countOptions = [["", `${few.curves.length} of ${visible.length}`], ["all", `all ${visible.length}`]];
  const [count, countControl] = createChoice("series", "Curves drawn", few.curves.length < visible.length ? countOptions : []);
  const { curves, seriesKeys, fixed } = count ? all : few;
  const series = curves.map((curve) => [nameCurve(curve, seriesKeys), curve.rows]);
  const figure = {
    ...buildCurveFigure({ series, getRow, keys, metric, key, planChanges: axis.plan_changes }),
    fixed: [...fixed, comparison.fixed_label].join(", "),
    subject: `${chosen} ${count}`,
  };
  return createChart("curves", "Curves", figure, { controls: [metricControl, keyControl, countControl], onSelect });
}

function formatFittedValue(figure, isEstimated) {
  if (!figure) return MISSING;
  const [total, sampling] = [figure.confidence_interval, figure.sampling_interval].map((bounds) => bounds.map(formatNumber).join(" to "));
  return [`${isEstimated ? "est. " : ""}${formatNumber(figure.value)} (${total}) `, createElement("span", { className: "muted" }, `[${sampling}]`)];
}

/** A filter hides fits and factors, and changes none. `fitIndices` has the row of each point of each fit. */
function createFitTable({ fits: allFits, fitIndices, leftOut, getRow }, { isVisible }) {
  const fits = allFits.flatMap((fit, position) => {
    const points = fit.points.map(({ x }, index) => [x, getRow(fitIndices[position][index])]);
    const rowsByX = new Map(points.filter(([, row]) => isVisible(row)));
    // A point whose interval starts at zero is in no fit.
    const estimatedXs = new Set(points.filter(([, { points: { rate } }]) => rate?.[3] && rate[1] > 0).map(([x]) => x));
    return rowsByX.size ? [{ ...fit, rowsByX, estimatedXs }] : [];
  });
  const listFactors = ({ suppression_factors: factors, x_key: key, rowsByX, estimatedXs }) =>
    factors
      .filter(({ x }) => rowsByX.has(x))
      .map((factor) => {
        const prefix = key && createElement("span", { className: "muted" }, `${rowsByX.get(factor.x).values[key]}: `);
        return createBlock("factor", prefix, formatFittedValue(factor, estimatedXs.has(factor.x)));
      });
  const describeThreshold = (suffix) => (fit) => fit.x_key && (fit[`reason${suffix}`] ?? formatFittedValue(fit[`threshold${suffix}`], fit.estimatedXs.size > 0));
  // The label of a finite time ends in its unit, and a threshold is in seconds.
  const describeKey = ({ x_key: key, rowsByX }) => key && key + ([...rowsByX.values()].some((row) => /s$/.test(row.values[key])) ? " (s)" : "");
  const columns = [
    ["Cut", (fit) => fit.label, "text"],
    ["Distances", (fit) => fit.distances.join(", "), "name"],
    ["Key", describeKey],
    ["Threshold, per shot", describeThreshold(""), "text"],
    ["Threshold, per round", (fit) => fit.is_per_round && describeThreshold("_per_round")(fit), "text"],
    ["Suppression per round, from d to d + 2", (fit) => fit.is_per_round && listFactors(fit), "text"],
    ["Suppression per shot, from d to d + 2", (fit) => !fit.is_per_round && listFactors(fit), "text"],
  ];
  const createRows = (fit, cells) => [createElement("tr", {}, cells), fit.notes.length > 0 && createWideRow({ className: "muted" }, cells, fit.notes.join(" "))];
  const notes = leftOut.map((entry) => createElement("p", {}, entry.note));
  const table = createTable(columns, fits, createRows);
  const legend = fits.some((fit) => fit.estimatedXs.size) ? ". est.: rests on an estimated rate" : "";
  return createCard("fits", `Fits, with 95% intervals (with the scatter between cuts) [statistical error alone]${legend}`, table, notes);
}
