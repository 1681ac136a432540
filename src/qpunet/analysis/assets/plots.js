// Draws and exports figures with Plotly. A figure is {title, fixed, note, traces, layout}: what it
// shows, the values that it holds fixed, how to read it, and Plotly's arguments. The zoom and the
// hidden series last until the title or the optional `subject` changes.
"use strict";

const COLORS = [
  "#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9",
  "#6a3d9a", "#8c6d31", "#e41a1c", "#7a9a01", "#444444", "#17becf",
];
const EXPORT_WIDTH_PX = 800;
const PRINT_WIDTH_PX = 640;
const AXES_HEIGHT_PX = 380;
const LINE_HEIGHT_PX = 16;
const CHARACTER_WIDTH_PX = 6.8;
const LEGEND_SYMBOL_WIDTH_PX = 50;
const MARGINS_WIDTH_PX = 140;

/** Plotly reads a subset of HTML in every label. */
function escapeLabel(text) {
  return String(text).replaceAll("&", "&amp;").replaceAll("<", "&lt;").replaceAll(">", "&gt;");
}

/** Returns the escaped lines of `text` in `width` pixels. Plotly itself cuts long text off. */
function wrapLabel(text, width) {
  const length = Math.max(Math.floor(width / CHARACTER_WIDTH_PX), 10);
  return (text?.match(new RegExp(`\\S.{0,${length - 1}}(?=\\s|$)|\\S{${length}}`, "gu")) ?? []).map(escapeLabel);
}

function buildAxis(title, options = {}) {
  const style = { automargin: true, ticklabelstandoff: 6, gridcolor: "#e8ebf0", zeroline: false, exponentformat: "power" };
  return { title: { text: escapeLabel(title), standoff: 10 }, ...style, ...options };
}

/** Returns `axis` with only those of its `tickvals`, which ascend, whose labels fit beside each other. */
function thinTicks(axis, width) {
  if (!axis?.tickvals || !axis.ticktext) return axis;
  const positions = axis.tickvals.map((value) => (axis.type === "log" ? Math.log(value) : value));
  const scale = (0.85 * (width - MARGINS_WIDTH_PX)) / (positions.at(-1) - positions[0]);
  const kept = [0];
  for (const [index, text] of axis.ticktext.entries()) {
    const last = kept.at(-1);
    const spacing = CHARACTER_WIDTH_PX * (1 + (text.length + axis.ticktext[last].length) / 2);
    if (scale * (positions[index] - positions[last]) >= spacing) kept.push(index);
  }
  return { ...axis, tickangle: 0, tickvals: kept.map((i) => axis.tickvals[i]), ticktext: kept.map((i) => axis.ticktext[i]) };
}

/** Returns Plotly's {data, layout}, tall enough for the whole caption and every legend entry. */
function layOutFigure({ title, fixed, note, traces, layout, subject, axesHeight = AXES_HEIGHT_PX }, width) {
  const titleLines = wrapLabel(title, width - 50).map((line) => `<b>${line}</b>`);
  const caption = [...titleLines, ...[fixed, note].flatMap((text) => wrapLabel(text, width))];
  const names = traces.map((trace) => wrapLabel(trace.name, width - 2 * LEGEND_SYMBOL_WIDTH_PX));
  const entries = names.filter((lines, index) => lines.length && traces[index].showlegend !== false);
  const longestName = Math.max(0, ...entries.flat().map((line) => line.length));
  const entryWidth = LEGEND_SYMBOL_WIDTH_PX + CHARACTER_WIDTH_PX * longestName;
  const columnCount = Math.max(Math.floor((width - 100) / entryWidth), 1);
  const entryHeight = 4 + LINE_HEIGHT_PX * Math.max(0, ...entries.map((lines) => lines.length));
  const legendHeight = Math.ceil(entries.length / columnCount) * entryHeight;
  const captionHeight = LINE_HEIGHT_PX * (caption.length + 1);
  return {
    data: traces.map((trace, index) => ({ ...trace, ...trace.adaptToWidth?.(width), name: names[index].join("<br>") })),
    layout: {
      width,
      height: captionHeight + Math.max(Math.min(axesHeight, width), AXES_HEIGHT_PX) + legendHeight,
      font: { family: "Helvetica, Arial, sans-serif", size: 12, color: "#1c2430" },
      title: { text: caption.join("<br>"), font: { size: 12 }, x: 0, y: 1, yanchor: "top", pad: { t: 16, l: 4 } },
      margin: { t: captionHeight, r: 16, b: 44, l: 16 },
      showlegend: entries.length > 0,
      legend: { orientation: "h", yref: "container", y: 0, yanchor: "bottom", maxheight: 1, tracegroupgap: 0 },
      colorway: COLORS,
      hovermode: "closest",
      ...(matchMedia("(pointer: coarse)").matches && { dragmode: false }), // A swipe scrolls the page.
      uirevision: `${title} ${subject}`,
      ...structuredClone({ ...layout, xaxis: thinTicks(layout.xaxis, width) }),
    },
  };
}

/** A trace with `meta: "summary"` describes all series, so it is hidden while any of them is. */
function updateSummaryVisibility(plot) {
  const hasHiddenSeries = plot.data.some((trace) => trace.meta !== "summary" && trace.visible === "legendonly");
  const isOutdated = ({ meta, visible }) => meta === "summary" && (visible === false) !== hasHiddenSeries;
  const indices = [...plot.data.keys()].filter((index) => isOutdated(plot.data[index]));
  if (indices.length) Plotly.restyle(plot, { visible: !hasHiddenSeries }, indices);
}

function drawPlot(plot) {
  const width = isPrinting ? PRINT_WIDTH_PX : plot.clientWidth;
  const content = JSON.stringify([plot.figure, width]);
  if (content === plot.drawnContent) return;
  const config = { displaylogo: false, modeBarButtons: [["zoom2d", "pan2d", "resetScale2d"]] };
  const figure = layOutFigure(plot.figure, width);
  plot.style.height = `${figure.layout.height}px`; // Plotly may draw later, which would move the page.
  plot.style.setProperty("--caption-height", `${figure.layout.margin.t}px`);
  Plotly.react(plot, { ...figure, config });
  if (!plot.drawnContent) {
    plot.on("plotly_click", ({ points: [point] }) => point.customdata != null && plot.onSelect(point.customdata));
    for (const type of ["plotly_restyle", "plotly_react"]) plot.on(type, () => updateSummaryVisibility(plot));
  }
  plot.drawnContent = content;
}

function exportPlot(plot, format) {
  const traces = plot.figure.traces.filter((_, index) => (plot.data[index].visible ?? true) === true);
  const { data, layout } = layOutFigure({ ...plot.figure, traces }, EXPORT_WIDTH_PX);
  for (const axis of ["xaxis", "yaxis"]) {
    if (!plot.layout[axis].autorange) layout[axis].range = plot.layout[axis].range;
  }
  const name = `${plot.figure.title} ${plot.figure.fixed.split(", ", 2)}`.toLowerCase();
  const filename = name.replace(/[^\w.+]+/g, "-").slice(0, 160);
  const size = { width: layout.width, height: layout.height, scale: format === "png" ? 3 : 1 };
  Plotly.downloadImage({ data, layout }, { format, filename, ...size });
}

/** Returns nothing for a `figure` without traces. `onSelect` takes a clicked point's `customdata`. */
function createChart(id, heading, figure, { controls, onSelect } = {}) {
  if (!figure.traces) return null;
  const buttons = ["svg", "png"].map((format) =>
    createButton(format.toUpperCase(), () => exportPlot(document.getElementById(`${id}-plot`), format)),
  );
  const plot = createElement("div", { id: `${id}-plot`, className: "plot", figure, onSelect });
  return createCard(id, heading, createBlock("exports", buttons), createBlock("controls", controls), plot);
}
