// DOM builders. A view builds its elements anew from its data, and `patchChildren` applies the
// difference to the page. Users' text enters a page only as text nodes.
"use strict";

const NUMBER_PATTERN = /(\d[\d.,]{0,24}(?:e[-+]?\d+)?)/;

/** Text wraps after the minus of an exponent, and anywhere in a narrow cell, so that tables fit. Its numbers must not. */
function protectNumbers(child) {
  const createNumber = (textContent) => Object.assign(document.createElement("span"), { className: "number", textContent, properties: {} });
  if (typeof child === "object" || !(isPrinting || /\de-\d|\d,\d{3}/.test(child))) return child;
  return String(child).split(NUMBER_PATTERN).map((part, index) => (index % 2 ? createNumber(part) : part));
}

/** Children may be nested in arrays. Those that are null, undefined or false are left out. */
function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties, { properties });
  const nodes = children.flat(Infinity).filter((child) => child != null && child !== false);
  element.append(...(tag !== "option" ? nodes.flatMap(protectNumbers) : nodes));
  return element;
}

function identifyNode(node) {
  return node.id || `${node.nodeName} ${Object.keys(node.properties ?? {})}`;
}

/** Sets only what changed since the last patch, so that what the user typed or opened stays. */
function patchNode(node, target) {
  if (node.nodeValue !== target.nodeValue) node.nodeValue = target.nodeValue;
  if (!node.properties) return node;
  for (const [name, value] of Object.entries(target.properties)) {
    // Setting the value that an input already has would restart the typing of a date's field.
    if (node.properties[name] !== value && node[name] !== value) node[name] = value;
  }
  node.properties = target.properties;
  if (!node.figure) patchChildren(node, [...target.childNodes]); // Plotly owns a plot's children.
  return node;
}

/** Makes the children of `parent` equal to `targets`. Focus, selected text and scrolling stay. */
function patchChildren(parent, targets) {
  const unused = Map.groupBy([...parent.childNodes].reverse(), identifyNode);
  const nodes = targets.map((target) => {
    const node = unused.get(identifyNode(target))?.pop();
    return node ? patchNode(node, target) : target;
  });
  [...unused.values()].flat().forEach((node) => node.remove());
  let next = parent.firstChild;
  for (const node of nodes) {
    // Moving a node would take its focus, so the nodes before it move instead.
    while (node !== next && node.contains(document.activeElement)) {
      next = next.nextSibling;
      next.previousSibling.remove();
    }
    if (node === next) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
}

/**
 * Each column is [title, getCell, className]. Columns in which every cell is empty are left out.
 * `createRows(row, cells)` returns the elements of one row.
 */
function createTable(columns, rows, createRows = (_, cells) => createElement("tr", {}, cells)) {
  const hasContent = (cell) => cell === 0 || (cell && cell !== MISSING);
  const shown = columns.filter(([, getCell]) => rows.some((row) => hasContent(getCell(row))));
  const getProperties = ([, , className = ""], index) => ({ className, style: `--width: var(--width-${index})` });
  const createCells = (row) =>
    shown.map((column, index) => createElement("td", { abbr: column[0], ...getProperties(column, index) }, column[1](row)));
  const headers = shown.map((column, index) => createElement("th", getProperties(column, index), column[0]));
  const head = createElement("thead", {}, createElement("tr", {}, headers));
  const body = createElement("tbody", {}, rows.map((row) => createRows(row, createCells(row))));
  return createElement("div", { className: "scroll" }, createElement("table", {}, head, body));
}

/**
 * Wraps the rows of a table that is wider than its `container`. No table scrolls sideways, since the
 * edge would cut 5.41e-3 to 5.41. All rows wrap at the same columns, which keep their widths.
 */
function fitTable(container) {
  const [table, scrollTop] = [container.firstChild, container.scrollTop];
  table.classList.remove("wrapped");
  if (isPrinting || container.scrollWidth <= container.clientWidth) return;
  const widths = [...table.tHead.rows[0].cells].map((header) => Math.ceil(header.getBoundingClientRect().width));
  widths.forEach((width, index) => table.style.setProperty(`--width-${index}`, `${width}px`));
  table.classList.add("wrapped");
  container.scrollTop = scrollTop;
}

/** Returns a row whose one cell is as wide as all `cells` of another row. */
function createWideRow(properties, cells, ...content) {
  return createElement("tr", properties, createElement("td", { colSpan: cells.length }, createBlock("wide", content)));
}

function createDefinitionList(entries) {
  const createEntry = ([term, value]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value));
  return createElement("dl", {}, entries.filter(([, value]) => value !== MISSING).map(createEntry));
}

function createCard(id, title, ...children) {
  return createElement("section", { id, className: "card" }, createElement("h3", {}, title), children);
}

function createBlock(className, ...children) {
  return createElement("div", { className }, children);
}

function createButton(text, onclick, properties = {}) {
  return createElement("button", { type: "button", onclick, ...properties }, text);
}
