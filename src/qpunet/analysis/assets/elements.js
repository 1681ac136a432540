// DOM builders and number formats. Users' text enters a page only as text nodes.
"use strict";

const MISSING = "\u2013";

function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Each column is {title, getCell, isText}. Columns in which every cell is empty are left out. */
function createTable(columns, rows, { onSelect, isSelected } = {}) {
  const isEmpty = (cell) => cell === MISSING || cell === "";
  const shown = columns.filter((column) => rows.some((row) => !isEmpty(column.getCell(row))));
  const createCell = (tag, column, content) =>
    createElement(tag, { className: column.isText ? "text" : "" }, content);
  const createRow = (row) => {
    const cells = shown.map((column) => createCell("td", column, column.getCell(row)));
    const element = createElement("tr", { className: isSelected?.(row) ? "selected" : "" }, ...cells);
    if (onSelect) {
      element.tabIndex = 0;
      element.onclick = () => onSelect(row);
      element.onkeydown = (event) => event.key === "Enter" && onSelect(row);
    }
    return element;
  };
  const headers = shown.map((column) => createCell("th", column, column.title));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, ...headers)),
    createElement("tbody", {}, ...rows.map(createRow)),
  );
}

function createDefinitionList(entries) {
  const createEntry = ([term, value]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value));
  return createElement("dl", {}, ...entries.filter(([, value]) => value !== MISSING).map(createEntry));
}

/** Replaces the [value, label] options only if they changed, so that an open list stays open. */
function setOptions(select, options) {
  const current = [...select.options].map((option) => [option.value, option.textContent]);
  if (JSON.stringify(current) === JSON.stringify(options)) return;
  const selected = select.value;
  select.replaceChildren(...options.map(([value, label]) => new Option(label, value)));
  if (options.some(([value]) => value === selected)) select.value = selected;
}

function formatNumber(value) {
  if (value == null) return MISSING;
  const digits = value >= 1000 ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: 4 };
  return value.toLocaleString("en-US", digits);
}

function formatRate(rate) {
  if (rate == null) return MISSING;
  return rate > 0 && rate < 1 ? rate.toExponential(2) : String(rate);
}

function formatInterval(interval) {
  if (interval == null) return MISSING;
  return interval[0] > 0 ? interval.map(formatRate).join(" to ") : `below ${formatRate(interval[1])}`;
}

function formatTime(seconds) {
  if (seconds == null) return MISSING;
  const units = [[1, "s"], [1e-3, "ms"], [1e-6, "\u00b5s"], [1e-9, "ns"]];
  const [scale, unit] = units.find(([size]) => seconds >= size) ?? units[0];
  return `${Number((seconds / scale).toPrecision(3))} ${unit}`;
}

function formatShots({ committed_shots: committed, requested_shots: requested }) {
  const total = committed === requested ? "" : ` of ${formatNumber(requested)}`;
  return formatNumber(committed) + total;
}

function sumValues(values) {
  return values.reduce((total, value) => total + value, 0);
}

function groupValues(values, getKey) {
  const groups = new Map();
  for (const value of values) {
    const key = getKey(value);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(value);
  }
  return groups;
}
