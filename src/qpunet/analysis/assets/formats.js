// Short text for figures and for rows. A row is a configuration's result with its entry of the
// comparison. Its `points` are [value, low, high, isEstimated] by metric.
"use strict";

const MISSING = "\u2013";
const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const TIME_UNITS = [[1, "s"], [1e-3, "ms"], [1e-6, "\u00b5s"], [1e-9, "ns"]];
const WAIT_UNITS = [[86400, "days"], [3600, "h"], [60, "min"], [1, "s"]];

/** A rate without errors has only an upper bound, and a saturated rate per round only a lower one. */
const isUpperBound = (point) => point?.[0] === 0 && point[2] > 0;
const isLowerBound = (point) => point?.[0] > 0 && point[0] === point[1] && point[0] < 1 && point[2] === 1;
const isBound = (point) => isUpperBound(point) || isLowerBound(point);

function sumValues(values) {
  return values.reduce((total, value) => total + value, 0);
}

function listDistinct(values) {
  return [...new Set(values)];
}

/** A value just below 1, such as a fidelity, keeps two digits of its difference from 1. */
function formatNumber(value) {
  if (value == null) return MISSING;
  const digitCount = value < 1 ? Math.min(Math.max(1 - Math.floor(Math.log10(1 - value)), 4), 12) : 4;
  return value >= 1000 ? INTEGER_FORMAT.format(value) : String(Number(value.toPrecision(digitCount)));
}

function formatRate(rate) {
  if (rate == null) return MISSING;
  return rate > 0 && rate < 1 ? rate.toExponential(2) : formatNumber(rate);
}

function formatPoint(point) {
  return point ? `${point[3] ? "est. " : ""}${isLowerBound(point) ? ">" : ""}${formatRate(point[0])}` : MISSING;
}

/** For a column without an interval beside it: a rate of zero shows as its upper bound. */
function formatPointOrBound(point) {
  return isUpperBound(point) ? `${point[3] ? "est. " : ""}<${formatRate(point[2])}` : formatPoint(point);
}

function formatInterval(interval) {
  if (interval == null) return MISSING;
  return interval[0] > 0 ? interval.map(formatRate).join(" to ") : `below ${formatRate(interval[1])}`;
}

function formatTime(seconds, units = TIME_UNITS, digitCount = 3) {
  if (!seconds) return seconds === 0 ? "0 s" : MISSING;
  const [scale, unit] = units.find(([size]) => seconds >= size) ?? units.at(-1);
  return `${Number((seconds / scale).toPrecision(digitCount))} ${unit}`;
}

function formatDate(unixTime) {
  return new Date(unixTime * 1000).toLocaleString();
}

function formatBytes(count) {
  const exponent = Math.min(Math.floor(Math.log2(count || 1) / 10), 4);
  return `${(count / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

function formatShots({ committed_shots: committed, requested_shots: requested }) {
  const total = committed === requested ? "" : ` of ${formatNumber(requested)}`;
  return formatNumber(committed) + total;
}

function describeStates(items) {
  return [...Map.groupBy(items, (item) => item.state)].map(([state, list]) => `${list.length} ${state}`).join(", ");
}

/** A value that a switch sets for its links keeps "switch.", unlike that of `[link]`. */
function shortenKey(key) {
  return key.match(/switch\.(?!analyzer_count|reconfiguration_time).*|[^.]*$/)[0];
}

/** A label or a circuit's name explains itself, and any other value needs its key. */
function describeValues(row, keys) {
  const describeValue = (key) => (["label", "circuit"].includes(key) ? "" : `${shortenKey(key)}=`) + row.values[key];
  return keys.filter((key) => row.parameters[key] != null).map(describeValue).join(", ");
}

function describeShots(results) {
  const counts = results.map((result) => result.committed_shots).filter(Boolean);
  if (!counts.length) return "No committed shots";
  const range = listDistinct([Math.min(...counts), Math.max(...counts)]).map(formatNumber).join(" to ");
  return `${range} committed shots${results.length > 1 ? " each" : ""}`;
}
