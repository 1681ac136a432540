// Figures that compare rows. Each build function returns null if there is nothing to draw.
"use strict";

const METRIC_TITLES = {
  rate: "Logical error rate per shot",
  round_rate: "Logical error rate per round",
  second_rate: "Logical error rate per second",
  sampled_rate: "Sampled logical error rate per shot",
  impossible: "Share of impossible shots",
  predicted: "Predicted error rate per shot",
  faults: "Expected faults per shot",
  ebits_per_shot: "Ebits per shot",
  erased_pairs_per_shot: "Erased and late pairs per shot",
  mean_duration_s: "Mean simulated duration (s)",
};
const FIDELITY_KEY = "link.fidelity";
const INFIDELITY_KEY = "infidelity";
const KEY_TITLES = {
  [FIDELITY_KEY]: "Link fidelity F",
  [INFIDELITY_KEY]: "Link infidelity 1 \u2212 F",
  "circuit.distance": "Code distance",
  "circuit.noise": "Circuit noise strength",
  "network.qpu_count": "Number of QPUs",
  "network.data_qubits": "Data qubits per QPU",
  "network.comm_qubits": "Communication qubits per QPU",
  "link.success_probability": "Success probability per attempt",
  "link.memory_t1": "Communication-qubit T1",
  "link.memory_t2": "Communication-qubit T2",
  "link.erasure_probability": "Erasure probability per pair",
  "link.deadline": "Deadline of a request",
  "network.switch": "Switch layout",
  "network.switch.analyzer_count": "Analyzers per switch",
  "qpu.attempt_dephasing": "Dephasing probability per attempt",
  "qpu.failure_rate": "Failures of a QPU per second",
  "qpu.t1": "Data-qubit T1",
  "qpu.t2": "Data-qubit T2",
};
const COST_METRICS = ["ebits_per_shot", "mean_duration_s"];
const PREDICTED_METRICS = ["predicted", "faults"];
const LINEAR_METRICS = ["faults", "erased_pairs_per_shot", ...COST_METRICS];
const SYMBOLS = ["circle", "square", "diamond", "cross", "pentagon", "star", "hexagram"];
const REFERENCE_LINE = { color: "#1c2430", width: 1 };
const REFERENCE_DASHES = ["dash", "dot", "dashdot", "longdash", "longdashdot"];
const MAX_BAR_COUNT = 24;
const MIN_LOG_AXIS_RATIO = 10;

const getBoundSymbol = (point) => (isLowerBound(point) ? "triangle-up-open" : "triangle-down-open");
const isOffAxis = (row, metric) => !LINEAR_METRICS.includes(metric) && row.points[metric]?.[2] === 0;
const isRejected = (row) => ["refused", "failed"].includes(row.state);

function getKeyTitle(key) {
  const words = key.replace(/^qpu\.|^network\.(?=switch)/, "").replace(/[._]/g, " ");
  return KEY_TITLES[key] ?? words[0].toUpperCase() + words.slice(1);
}

/** A rate of zero is drawn at its upper bound. */
function getHeight(row, metric) {
  const point = row?.points[metric];
  return point ? point[0] || point[2] : null;
}

function describeErrors(row) {
  const shots = `${formatShots(row)} shots`;
  const kept = `${formatNumber(row.committed_shots - row.discards)} kept shots (${shots}, ${formatNumber(row.discards)} discarded)`;
  return `${formatNumber(row.errors)} errors in ${row.discards ? kept : shots}`;
}

function describeRow(row, metric) {
  const [value, low, high] = row.points[metric] ?? [];
  const lines = [
    `#${row.index} ${row.label}`,
    low < high ? `${formatPoint(row.points[metric])} (${isLowerBound([value, low, high]) ? "saturated" : formatInterval([low, high])})` : formatNumber(value),
    row.points.ebits_per_shot && `${formatNumber(row.points.ebits_per_shot[0])} ebits per shot`,
    row.confidence_interval && describeErrors(row),
    row.reason,
  ];
  return lines.flatMap((line) => wrapLabel(line, 320)).join("<br>");
}

function describeMarkers(rows, metric) {
  const points = rows.map((row) => row.points[metric]).filter(Boolean);
  const rejected = rows.filter(isRejected);
  const notes = [
    PREDICTED_METRICS.includes(metric) ? "Not measured" : describeShots(rows.flatMap((row) => row.results)),
    points.some(([, low, high]) => low < high) && "95% intervals",
    points.some((point) => point[3]) && "open markers: estimated, not sampled",
    points.some(isUpperBound) && "\u25bd upper bound at zero errors",
    points.some(isLowerBound) && "\u25b3 lower bound: an observable is as wrong as a random one",
    rows.some((row) => isOffAxis(row, metric)) && "\u2295 at the bottom edge: exactly 0",
    rejected.length && `\u00d7 ${describeStates(rejected)}`,
  ];
  return notes.filter(Boolean).join("; ");
}

/** Returns a function that gives each further marker at one position a larger size. */
function createMarkerSizer() {
  const counts = new Map();
  return (x, y) => {
    const position = `${x} ${y?.toPrecision(2)}`;
    counts.set(position, (counts.get(position) ?? -1) + 1);
    return 8 + 7 * Math.sqrt(counts.get(position));
  };
}

function buildErrorBars(points, color) {
  const [arrayminus, array] = [1, 2].map((side) => points.map((point) => (point?.[0] && !isBound(point) ? Math.abs(point[side] - point[0]) : 0)));
  return { array, arrayminus, color, thickness: 1, width: 2 };
}

/**
 * Returns the traces for each of the [name, rows] `series`: its values, its bounds, which no
 * line joins, and along the bottom edge its rejected rows and the zeros of a logarithmic axis.
 */
function buildSeriesTraces(series, getX, metric, mode) {
  const getSize = createMarkerSizer();
  return series.flatMap(([name, rows], index) => {
    const [color, symbol] = [COLORS, SYMBOLS].map((styles) => styles[index % styles.length]);
    const buildTrace = (getY, getSymbol, options) => ({
      name,
      legendgroup: String(index),
      mode: "markers",
      x: rows.map(getX),
      y: rows.map(getY),
      marker: {
        color: `${color}99`,
        line: { color, width: 1.5 },
        symbol: rows.map(getSymbol),
        size: rows.map((row) => (getY(row) == null ? 8 : getSize(getX(row), getY(row)))),
      },
      customdata: rows.map((row) => row.index),
      hovertext: rows.map((row) => describeRow(row, metric)),
      hoverinfo: "text",
      ...options,
    });
    const selectHeights = (hasBounds) => (row) =>
      isBound(row.points[metric]) === hasBounds && !isOffAxis(row, metric) ? getHeight(row, metric) : null;
    const valueStyle = { mode, line: { color, width: 1.5 }, error_y: buildErrorBars(rows.map((row) => row.points[metric]), color) };
    const traces = [
      buildTrace(selectHeights(false), (row) => symbol + (row.points[metric]?.[3] ? "-open" : ""), valueStyle),
      buildTrace(selectHeights(true), (row) => getBoundSymbol(row.points[metric])),
      buildTrace((row) => (isRejected(row) ? 0.03 : null), () => "x-thin", { yaxis: "y2" }),
      buildTrace((row) => (isOffAxis(row, metric) ? 0.03 : null), () => "circle-cross-open", { yaxis: "y2" }),
    ];
    const hasPoints = (trace) => trace.y.some((y) => y != null);
    return traces
      .map((trace, kind) => ({ ...trace, uid: `series-${index}-${kind}`, showlegend: trace === traces.find(hasPoints) }))
      .filter((trace, kind) => kind === 0 || hasPoints(trace));
  });
}

/** Plotly gives a single value the range from 1 below to 1 above it, and no cost is negative. */
function getLinearAxisOptions(values) {
  const distinct = listDistinct(values.filter((value) => value != null));
  return { exponentformat: "none", rangemode: distinct.length > 1 ? "normal" : distinct[0] ? "tozero" : "nonnegative" };
}

/** Over one to three decades Plotly labels every digit, and the labels overlap. A single height spans two, and a narrow range has even steps. */
function buildMetricAxis(metric, traces) {
  const listHeights = ({ y, error_y: bars }) => y.flatMap((value, i) => (value && bars ? [value - bars.arrayminus[i], value + bars.array[i]] : [value]));
  const allHeights = traces.filter((trace) => !trace.yaxis).flatMap(listHeights);
  if (LINEAR_METRICS.includes(metric)) return buildAxis(METRIC_TITLES[metric], getLinearAxisOptions(allHeights));
  const heights = allHeights.filter((height) => height > 0);
  const decades = Math.log10(Math.max(...heights) / Math.min(...heights)) || 2;
  const linearStep = (Math.max(...heights) - Math.min(...heights)) / 4;
  const dtick = decades >= 3 ? Math.ceil(decades / 10) : decades >= 1 ? "D2" : decades > 0 ? `L${linearStep.toPrecision(1)}` : null;
  return buildAxis(METRIC_TITLES[metric], { type: "log", minorloglabels: "complete", tickformat: ".3~e", dtick });
}

function buildMetricFigure(traces, rows, metric, xTitle, xOptions) {
  if (!rows.some((row) => row.points[metric] || isRejected(row))) {
    return { title: "No values to draw", fixed: "", traces: [], layout: { xaxis: { visible: false }, yaxis: { visible: false } } };
  }
  const edgeAxis = { visible: false, range: [0, 1], fixedrange: true };
  return {
    title: `${METRIC_TITLES[metric]} against ${xTitle[0].toLowerCase()}${xTitle.slice(1)}`,
    note: describeMarkers(rows, metric),
    traces,
    layout: {
      xaxis: buildAxis(xTitle, xOptions),
      yaxis: buildMetricAxis(metric, traces),
      xaxis2: { overlaying: "x", ...edgeAxis },
      yaxis2: { overlaying: "y", ...edgeAxis },
    },
  };
}

/** `lines` are [x values, uncut rows]. `keys` are those that may tell the lines apart. */
function buildReferenceTraces(lines, metric, keys, options) {
  const drawn = lines.filter(([, rows]) => rows.some((row) => getHeight(row, metric)));
  const firstRows = drawn.map(([, rows]) => rows.find(Boolean));
  const namingKeys = keys.filter((key) => firstRows.some((row) => row.values[key] !== firstRows[0].values[key]));
  return drawn.flatMap(([x, rows], index) => {
    const points = rows.map((row) => row?.points[metric]);
    const hasOnlyBounds = points.every((point) => !point?.[0] || isBound(point));
    const estimateCount = points.filter((point) => point?.[3]).length;
    const kind = hasOnlyBounds ? `(${points.some(isLowerBound) ? "lower" : "upper"} bound)` : estimateCount && (estimateCount < points.length ? "(partly estimated)" : "(estimated)");
    const isLevel = listDistinct(rows).length === 1 && rows.length > 1;
    const buildTrace = (hasBounds) => ({
      name: ["uncut", describeValues(firstRows[index], namingKeys), kind].filter(Boolean).join(" "),
      legendgroup: `uncut-${index}`,
      showlegend: hasBounds === hasOnlyBounds,
      mode: hasBounds && !isLevel ? "markers" : isLevel && !kind ? "lines" : "lines+markers",
      x,
      y: rows.map((row) => (isBound(row?.points[metric]) === hasBounds ? getHeight(row, metric) : null)),
      error_y: buildErrorBars(points, REFERENCE_LINE.color),
      line: { ...REFERENCE_LINE, dash: REFERENCE_DASHES[index % REFERENCE_DASHES.length] },
      marker: {
        color: REFERENCE_LINE.color,
        size: hasBounds ? 18 : 7, // A cut with as many shots and no errors has the same bound.
        symbol: points.map((point) => (hasBounds ? getBoundSymbol(point) : point?.[3] ? "circle-open" : "circle")),
      },
      hovertext: rows.map((row) => (row ? describeRow(row, metric) : "")),
      hoverinfo: "text",
      ...options,
    });
    return [false, true].map(buildTrace).filter((trace) => trace.y.some(Boolean));
  });
}

/** `fronts` are lists of rows by rising cost. A reference is a trace, so that the axis makes room for it. */
function buildCostFigure({ series, references, fronts, keys, metric, cost }) {
  const rows = series.flatMap(([, members]) => members);
  const getCost = (row) => getHeight(row, cost);
  if (!rows.some((row) => row.points[metric] && row.points[cost])) return null;
  const frontRows = fronts.flatMap((front) => [...front, null]);
  const frontTrace = {
    name: PREDICTED_METRICS.includes(metric) ? "predicted Pareto front" : "Pareto front",
    meta: "summary",
    mode: frontRows.some((row) => isBound(row?.points[metric])) ? "markers" : "lines+markers",
    x: frontRows.map(getCost),
    y: frontRows.map((row) => getHeight(row, metric)),
    line: { color: "#9aa4b2", shape: "hv", width: 1.5 },
    marker: { color: "#9aa4b2", symbol: "circle-open", size: 22 },
    hoverinfo: "skip",
  };
  const lines = references.map((row) => [[0, 1], [row, row]]);
  const traces = [
    ...(frontRows.some(Boolean) ? [frontTrace] : []),
    ...buildSeriesTraces(series, getCost, metric, "markers"),
    ...buildReferenceTraces(lines, metric, keys, { xaxis: "x2" }),
  ];
  return buildMetricFigure(traces, [...rows, ...references], metric, METRIC_TITLES[cost], getLinearAxisOptions(rows.map(getCost)));
}

/** Returns whether `values` are positive, and spread more evenly on a logarithmic axis than on a linear one. */
function isSpreadLogarithmically(values) {
  const sorted = listDistinct(values).sort((a, b) => a - b);
  const [low, median, high] = [sorted[0], sorted[(sorted.length - 1) >> 1], sorted.at(-1)];
  return low > 0 && high >= MIN_LOG_AXIS_RATIO * low && median < (low + high) / 3;
}

/** `ticks` are texts by value. */
function chooseNumericAxis(ticks, key) {
  const values = [...ticks.keys()].sort((a, b) => a - b);
  const isLogarithmic = key === INFIDELITY_KEY || isSpreadLogarithmically(values);
  return { type: isLogarithmic ? "log" : "linear", tickvals: values, ticktext: values.map((value) => ticks.get(value)) };
}

/** Returns `rows` with their infidelity as a parameter. A logarithmic axis has no position for F = 1. */
function addInfidelity(rows) {
  return rows.flatMap((row) => {
    const value = Number((1 - row.parameters[FIDELITY_KEY]).toFixed(14));
    return value ? [{ ...row, parameters: { [INFIDELITY_KEY]: value }, values: { [INFIDELITY_KEY]: String(value) } }] : [];
  });
}

/** Returns a trace, if any, that frames those `rows` of series `index` that have one of the `notes` on plan changes. */
function buildPlanChangeTraces(notes, rows, index, getX, metric) {
  const changed = rows.filter((row) => notes.has(row.index) && row.points[metric]);
  const trace = {
    uid: `series-${index}-changes`,
    legendgroup: String(index),
    showlegend: false,
    mode: "markers",
    x: changed.map(getX),
    y: changed.map((row) => getHeight(row, metric)),
    marker: { color: "#9aa4b2", symbol: "square-open", size: 18 },
    customdata: changed.map((row) => row.index),
    hovertext: changed.map((row) => [describeRow(row, metric), ...wrapLabel(notes.get(row.index), 320)].join("<br>")),
    hoverinfo: "text",
  };
  return changed.length ? [trace] : [];
}

/** `series` are [name, rows], whose rows differ in `key`. `getRow` takes an index. */
function buildCurveFigure({ series: allSeries, getRow, keys, metric, key, planChanges }) {
  const series = key === INFIDELITY_KEY ? allSeries.map(([name, members]) => [name, addInfidelity(members)]) : allSeries;
  const hasHiddenRows = series.some(([, members], index) => members.length < allSeries[index][1].length);
  const getNumber = (row) => (row.parameters[key] === "inf" ? Number.MAX_VALUE : row.parameters[key]);
  const rows = series.flatMap(([, members]) => members);
  const isOrdered = rows.every((row) => typeof getNumber(row) === "number");
  // Infinity has no position on any axis, and zero none on a logarithmic one, so each value then gets a column.
  const values = rows.map((row) => row.parameters[key]);
  const isNumeric = values.every((value) => typeof value === "number") && !(values.includes(0) && isSpreadLogarithmically(values.filter(Boolean)));
  const sortRows = (members) => members.toSorted((a, b) => (isOrdered ? getNumber(a) - getNumber(b) : 0));
  const getX = (row) => (isNumeric ? row.parameters[key] : wrapLabel(row.values[key], 200).join("<br>"));
  const sorted = series.map(([name, members]) => [name, sortRows(members)]);
  const byReferences = new Map(sorted.map(([, members]) => [String(members.map((row) => row.reference)), members]));
  const lines = [...byReferences.values()].map((members) => [members.map(getX), members.map((row) => getRow(row.reference))]);
  const changeNotes = new Map(planChanges.map(({ before, after, note }) => [key === INFIDELITY_KEY ? before : after, note]));
  const frames = sorted.flatMap(([, members], index) => buildPlanChangeTraces(changeNotes, members, index, getX, metric));
  const traces = [
    ...buildSeriesTraces(sorted, getX, metric, isOrdered ? "lines+markers" : "markers"),
    ...buildReferenceTraces(lines, metric, keys),
    ...frames,
  ];
  const drawnRows = listDistinct([...rows, ...lines.flatMap(([, references]) => references)]).filter(Boolean);
  const categories = { type: "category", categoryarray: listDistinct(sortRows(rows).map(getX)) };
  const axis = isNumeric ? chooseNumericAxis(new Map(rows.map((row) => [getX(row), row.values[key]])), key) : categories;
  const figure = buildMetricFigure(traces, drawnRows, metric, getKeyTitle(key), axis);
  const notes = [
    figure.note,
    frames.length && "\u25a1 other plan than at the lower value",
    hasHiddenRows && "F = 1 is not drawn",
    isOrdered && !isNumeric && "the horizontal axis is not to scale",
  ];
  return { ...figure, note: notes.filter(Boolean).join("; ") };
}

function buildFaultFigure(allRows) {
  const rows = allRows.slice(0, MAX_BAR_COUNT);
  const sources = listDistinct(rows.flatMap((row) => Object.keys(row.plan?.expected_faults ?? {})));
  if (!sources.length) return null;
  const traces = sources.map((source) => ({
    type: "bar",
    name: source.replaceAll("_", " "),
    x: rows.map((row) => `#${row.index}${row.is_uncut ? " uncut" : row.plan ? "" : ` ${row.state}`}`),
    y: rows.map((row) => row.plan?.expected_faults[source] ?? 0),
    customdata: rows.map((row) => row.index),
    hovertext: rows.map((row) => escapeLabel(row.label)),
  }));
  const xTitle = allRows.length > MAX_BAR_COUNT ? `First ${MAX_BAR_COUNT} configurations` : "Configuration";
  const layout = { barmode: "stack", xaxis: buildAxis(xTitle, { type: "category" }), yaxis: buildAxis(METRIC_TITLES.faults) };
  return { title: "Expected faults by source", note: "Not measured", traces, layout };
}
