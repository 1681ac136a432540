// Charts of one configuration's detailed result. Each returns {traces, layout} or null.
"use strict";

const LINK_WIDTH_STEPS = 4;
const MAX_LABELLED_QPUS = 64;
const MAX_LISTED_QUBITS = 12;
const MAP_HEIGHT_PX = 520;
const MAP_EXTENT = 100; // Plotly gives an axis with one value the length 2, which would shrink a smaller map.
const MIN_LABELLED_CELL_PX = 13;
const MAX_OUTCOME_BARS = 64;

function getQpuColor(qpu) {
  // Steps of the golden angle keep the hues of nearby indices apart.
  return `hsl(${Math.round(qpu * 137.508 + 205) % 360}, 60%, ${qpu % 2 ? 62 : 48}%)`;
}

function listUsedQubits(partition) {
  return [...partition.keys()].filter((qubit) => partition[qubit] != null);
}

/** Returns [x, y] by qubit index, scaled to `MAP_EXTENT`. The plan has a list for each axis, over the used qubits. */
function indexCoordinates({ partition, qubit_coordinates: axes }) {
  if (!axes) return null;
  const extent = axes.flatMap((values) => values.map((value) => Math.abs(value - values[0]))).reduce((a, b) => Math.max(a, b), 0);
  const getEntry = (qubit, rank) => [qubit, axes.map((values) => (MAP_EXTENT * (values[rank] - values[0])) / (extent || 1))];
  return Object.fromEntries(listUsedQubits(partition).map(getEntry));
}

function locateOnCircle(index, count, radius, center = [0, 0]) {
  const angle = (2 * Math.PI * index) / count;
  return [center[0] - radius * Math.cos(angle), center[1] - radius * Math.sin(angle)];
}

function measureDistance(first, second) {
  return Math.hypot(first[0] - second[0], first[1] - second[1]);
}

/** Returns `coordinates` with the qubits that share a position on a circle of `radius` around it. */
function separateQubits(coordinates, radius) {
  const groups = Map.groupBy(Object.entries(coordinates), ([, position]) => String(position));
  const separateGroup = (group) => group.map(([qubit, center], index) => [qubit, locateOnCircle(index, group.length, radius, center)]);
  return Object.fromEntries([...groups.values()].flatMap((group) => (group.length > 1 ? separateGroup(group) : group)));
}

/**
 * A map's layout has the qubits' `coordinates`, the QPUs' `positions`, and its width in qubits, `cellCount`.
 * Here a QPU is at the centroid of its qubits. If two labels would then overlap, all are on a circle around the qubits.
 */
function layOutByCoordinates(qpuCount, qubitsByQpu, coordinates) {
  const findCentroid = (qubits) => [0, 1].map((axis) => sumValues(qubits.map((q) => coordinates[q][axis])) / qubits.length);
  const allQubits = [...qubitsByQpu.values()].flat();
  const center = findCentroid(allQubits);
  const radius = 1.15 * allQubits.reduce((largest, qubit) => Math.max(largest, measureDistance(coordinates[qubit], center)), 0) || 1;
  const circle = Array.from({ length: qpuCount }, (_, qpu) => locateOnCircle(qpu, qpuCount, radius, center));
  const centroids = circle.map((position, qpu) => (qubitsByQpu.has(qpu) ? findCentroid(qubitsByQpu.get(qpu)) : position));
  const minDistance = radius / Math.max(6, 2 * Math.sqrt(qpuCount));
  const hasOverlap = centroids.some((a, qpu) => centroids.some((b, other) => other < qpu && measureDistance(a, b) < minDistance));
  const cellCount = 2.2 * Math.sqrt(allQubits.length);
  return { coordinates: separateQubits(coordinates, radius / cellCount), positions: hasOverlap ? circle : centroids, cellCount };
}

/** Without coordinates, the QPUs form a circle, and each has a square block of its qubits outside it. */
function layOutInBlocks(qpuCount, qubitsByQpu) {
  const maxSide = Math.ceil(Math.sqrt(Math.max(1, ...[...qubitsByQpu.values()].map((qubits) => qubits.length))));
  const blockRadius = 0.71 * maxSide + 0.5;
  const radius = Math.max(1.5 * blockRadius + 1.5, blockRadius / Math.sin(Math.PI / Math.max(qpuCount, 2)));
  const coordinates = {};
  for (const [qpu, qubits] of qubitsByQpu) {
    const [x, y] = locateOnCircle(qpu, qpuCount, radius);
    const side = Math.ceil(Math.sqrt(qubits.length));
    const top = y - (Math.ceil(qubits.length / side) - 1) / 2;
    qubits.forEach((qubit, rank) => (coordinates[qubit] = [x - (side - 1) / 2 + (rank % side), top + Math.floor(rank / side)]));
  }
  const innerRadius = Math.min(radius - blockRadius - 0.5, 0.88 * radius);
  const positions = Array.from({ length: qpuCount }, (_, qpu) => locateOnCircle(qpu, qpuCount, innerRadius));
  return { coordinates, positions, cellCount: 2 * radius + maxSide + 2, hasQubitLabels: true };
}

function getLinkLoad(link) {
  return link.ebits_per_shot ?? link.pairs_per_shot;
}

function buildLinkTraces(links, positions) {
  const used = links.filter((link) => getLinkLoad(link) > 0);
  const peakLoad = used.reduce((peak, link) => Math.max(peak, getLinkLoad(link)), 0);
  const byStep = Map.groupBy(used, (link) => Math.ceil((LINK_WIDTH_STEPS * getLinkLoad(link)) / peakLoad));
  return [...byStep]
    .sort(([a], [b]) => a - b)
    .map(([step, members]) => {
      const listAxis = (axis) => members.flatMap((link) => [...link.qpus.map((qpu) => positions[qpu][axis]), null]);
      return {
        name: `up to ${formatNumber((peakLoad * step) / LINK_WIDTH_STEPS)} ebits`,
        mode: "lines",
        x: listAxis(0),
        y: listAxis(1),
        line: { color: `rgba(28, 36, 48, ${0.1 + 0.15 * step})`, width: step },
        hoverinfo: "skip",
      };
    });
}

function describeQpu(qpu, qubits = []) {
  const listed = qubits.slice(0, MAX_LISTED_QUBITS).join(", ") + (qubits.length > MAX_LISTED_QUBITS ? ", ..." : "");
  return `QPU ${qpu.qpu}: ${formatNumber(qpu.pairs_per_shot)} pairs per shot<br>${qubits.length} qubits: ${listed}`;
}

function buildQubitTrace(partition, { coordinates, cellCount, hasQubitLabels }) {
  const qubits = listUsedQubits(partition);
  const adaptToWidth = (width) => {
    const cellSize = Math.min((Math.min(width, MAP_HEIGHT_PX) - 50) / cellCount, 28);
    const color = qubits.map((qubit) => getQpuColor(partition[qubit]));
    return {
      mode: hasQubitLabels && cellSize >= MIN_LABELLED_CELL_PX ? "markers+text" : "markers",
      textfont: { size: Math.min(11, (1.5 * cellSize) / Math.max(2, String(qubits.at(-1)).length)), color: "black" },
      marker: { color, size: Math.max(2, 0.9 * cellSize), symbol: hasQubitLabels ? "square" : "diamond" },
    };
  };
  return {
    adaptToWidth,
    x: qubits.map((qubit) => coordinates[qubit][0]),
    y: qubits.map((qubit) => coordinates[qubit][1]),
    text: qubits.map(String),
    hovertext: qubits.map((qubit) => `qubit ${qubit} on QPU ${partition[qubit]}`),
    hoverinfo: "text",
    showlegend: false,
  };
}

function buildPartitionMap({ plan, qpus, links }) {
  if (!plan?.partition) return null;
  const qubitsByQpu = Map.groupBy(listUsedQubits(plan.partition), (qubit) => plan.partition[qubit]);
  const coordinates = indexCoordinates(plan);
  const layout = (coordinates ? layOutByCoordinates : layOutInBlocks)(qpus.length, qubitsByQpu, coordinates);
  const { positions } = layout;
  const qpuTrace = {
    mode: qpus.length <= MAX_LABELLED_QPUS ? "markers+text" : "markers",
    x: positions.map(([x]) => x),
    y: positions.map(([, y]) => y),
    text: qpus.map(({ qpu }) => String(qpu)),
    textfont: { size: qpus.length > 16 ? 9 : 12, weight: "bold" },
    marker: {
      color: "white",
      size: Math.max(4, Math.min(22, 110 / Math.sqrt(qpus.length))),
      line: { color: qpus.map(({ qpu }) => getQpuColor(qpu)), width: 2 },
    },
    hovertext: qpus.map((qpu) => describeQpu(qpu, qubitsByQpu.get(qpu.qpu))),
    hoverinfo: "text",
    showlegend: false,
  };
  return {
    traces: [...buildLinkTraces(links, positions), buildQubitTrace(plan.partition, layout), qpuTrace],
    axesHeight: MAP_HEIGHT_PX,
    layout: {
      xaxis: { visible: false },
      yaxis: { visible: false, scaleanchor: "x", autorange: "reversed" },
    },
  };
}

function buildOccupancyChart({ plan }) {
  if (!plan?.timeline?.occupancy?.some(Boolean)) return null;
  const { occupancy, peak_occupancy: peakOccupancy, bin_s: binSeconds } = plan.timeline;
  const x = occupancy.map((_, bin) => (bin + 0.5) * binSeconds);
  return {
    traces: [
      { name: "all QPUs", x, y: occupancy, mode: "lines", fill: "tozeroy" },
      { name: "busiest QPU", x, y: peakOccupancy, mode: "lines" },
    ],
    layout: {
      xaxis: buildAxis("Simulated time (s)", { exponentformat: "SI" }),
      yaxis: buildAxis("Communication qubits in use", { range: [0, 1.02], tickformat: ".0%" }),
    },
  };
}

function buildPairAgeChart({ plan }) {
  const { pair_age_edges_s: edges, pair_age_counts: counts = [] } = plan?.timeline ?? {};
  const total = sumValues(counts);
  if (!total) return null;
  const trace = {
    type: "bar",
    x: counts.map((_, bin) => (edges[bin] + edges[bin + 1]) / 2),
    width: counts.map((_, bin) => edges[bin + 1] - edges[bin]),
    y: counts.map((count) => count / total),
  };
  return {
    traces: [trace],
    layout: {
      xaxis: buildAxis("Age at consumption (s)", { exponentformat: "SI" }),
      yaxis: buildAxis("Share of pairs", { tickformat: ".0%" }),
    },
  };
}

const QPU_FIGURES = {
  comm_qubit_occupancy: "Communication-qubit occupancy",
  stall_time_s: "Stall time per shot (s)",
  detection_fraction: "Detection fraction",
  pairs_per_shot: "Pairs per shot",
  qubit_count: "Qubits at the start",
  mean_qubit_count: "Qubits on average",
};

function buildQpuChart({ qpus = [] }, key) {
  if (!qpus.some((qpu) => qpu[key] != null)) return null;
  const x = qpus.map(({ qpu }) => qpu);
  return {
    title: `${QPU_FIGURES[key]} by QPU`,
    traces: [{ type: "bar", x, y: qpus.map((qpu) => qpu[key]), marker: { color: x.map(getQpuColor) } }],
    layout: { xaxis: buildAxis("QPU", x.length <= 16 ? { dtick: 1 } : {}), yaxis: buildAxis(QPU_FIGURES[key]) },
  };
}

function buildOutcomeChart({ outcome_counts: outcomeCounts, measurement_counts: measurementCounts }) {
  const outcomes = Object.entries(outcomeCounts ?? {}).sort(([, a], [, b]) => b - a).slice(0, MAX_OUTCOME_BARS);
  if (outcomes.length) {
    const xAxis = buildAxis("Most frequent outcomes", { type: "category", categoryorder: "category ascending" });
    return {
      traces: [{ type: "bar", x: outcomes.map(([bits]) => bits), y: outcomes.map(([, count]) => count) }],
      layout: { xaxis: xAxis, yaxis: buildAxis("Shots") },
    };
  }
  if (!measurementCounts) return null;
  return {
    traces: [{ y: measurementCounts, mode: "lines", line: { shape: "hvh" } }],
    layout: { xaxis: buildAxis("Measurement"), yaxis: buildAxis("Shots with result 1", { rangemode: "tozero" }) },
  };
}
