// Renders a page from its data and its settings. The settings are the URL's fragment, so that a
// link restores the view. report.js and dashboard.js each define `createPage`.
"use strict";

let isPrinting = false;
let isScrollPending = true;

/** After a link is opened, shows its row as soon as the row's details have loaded. */
function scrollToLinkedRow() {
  const row = document.querySelector('tr[aria-expanded="true"][aria-busy="false"]');
  if (!isScrollPending || !row) return;
  isScrollPending = false;
  row.scrollIntoView({ block: "center" });
  row.focus({ preventScroll: true });
}

/** The row under the pointer, or else the focused one, keeps its position in its table's box and in the window. */
function renderPage() {
  const anchor = document.querySelector("tr[id]:hover") ?? document.querySelector("tr[id]:focus-within");
  const anchorTop = anchor?.getBoundingClientRect().top;
  const box = anchor?.closest(".scroll");
  const getOffsetInBox = () => anchor.getBoundingClientRect().top - box.getBoundingClientRect().top;
  const anchorOffset = box && getOffsetInBox();
  const oldPlots = document.querySelectorAll(".plot");
  patchChildren(document.querySelector("main"), [...createElement("main", {}, createPage()).childNodes]);
  oldPlots.forEach((plot) => plot.isConnected || Plotly.purge(plot));
  document.querySelectorAll(".plot").forEach(drawPlot);
  const scrollTop = scrollY; // The page is shorter while `fitTable` measures.
  document.querySelectorAll(".scroll").forEach(fitTable);
  if (scrollY !== scrollTop) scrollTo(scrollX, scrollTop);
  if (box && anchor.isConnected) box.scrollTop += getOffsetInBox() - anchorOffset;
  if (anchor?.isConnected && anchorTop >= 0 && anchorTop < innerHeight) scrollBy(0, anchor.getBoundingClientRect().top - anchorTop);
  scrollToLinkedRow();
}

function getSetting(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name);
}

/** Returns the fragment with `changes`. An empty value removes a setting. */
function buildFragment(changes) {
  const settings = { ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))), ...changes };
  return `#${new URLSearchParams(Object.entries(settings).filter(([, value]) => value !== ""))}`;
}

function changeSettings(changes) {
  if ("selected" in changes) isScrollPending = false;
  history.replaceState(null, "", buildFragment(changes));
  renderPage();
}

/** As `changeSettings`, in a history entry of its own, so that Back undoes it. */
function pushSettings(changes) {
  history.pushState(null, "", location.href);
  changeSettings(changes);
}

/** Returns the setting `name`, or `fallback` unless it is among the [value, text] `options`, and its control. */
function createChoice(name, title, options, fallback = options[0]?.[0], applyChanges = pushSettings) {
  const setting = getSetting(name);
  const value = options.some(([option]) => option === setting) ? setting : fallback;
  const select = createElement(
    "select",
    { id: name, ariaLabel: title, onchange: (event) => applyChanges({ [name]: event.target.value }) },
    options.map(([option, text]) => createElement("option", { value: option, selected: option === value }, text)),
  );
  return [value, options.length > 1 && createElement("label", { id: `${name} label` }, title, select)];
}

addEventListener("hashchange", () => {
  isScrollPending = true;
  renderPage();
});
addEventListener("resize", renderPage);
for (const type of ["beforeprint", "afterprint"]) {
  addEventListener(type, () => {
    isPrinting = type === "beforeprint";
    renderPage();
  });
}
