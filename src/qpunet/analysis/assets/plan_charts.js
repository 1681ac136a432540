// Charts of one configuration's detailed result. Each returns {traces, layout} or null.
"use strict";

const LINK_WIDTH_STEPS = 4;
const MAX_LABELLED_QPUS = 128;
const MAX_LISTED_QUBITS = 12;
const MAX_OUTCOME_BARS = 64;

function getQpuColor(qpu) {
  // Steps of the golden angle keep the hues of nearby indices apart.
  return `hsl(${Math.round(qpu * 137.508 + 205) % 360}, 60%, ${qpu % 2 ? 62 : 48}%)`;
}

function listUsedQubits(partition) {
  return [...partition.keys()].filter((qubit) => partition[qubit] != null);
}

/** Returns [x, y] by qubit index. The plan has a list for each axis, over the used qubits. */
function indexCoordinates({ partition, qubit_coordinates: axes }) {
  const getEntry = (qubit, rank) => [qubit, axes.map((values) => values[rank])];
  return axes && Object.fromEntries(listUsedQubits(partition).map(getEntry));
}

/** A QPU is at the centroid of its qubits if they have coordinates, else on a circle. */
function locateQpus(qpuCount, qubitsByQpu, coordinates) {
  const positions = Array.from({ length: qpuCount }, (_, qpu) => {
    const angle = (2 * Math.PI * qpu) / qpuCount;
    return [Math.sin(angle), -Math.cos(angle)];
  });
  if (!coordinates) return positions;
  const averageAxis = (qubits, axis) => sumValues(qubits.map((q) => coordinates[q][axis])) / qubits.length;
  const allQubits = [...qubitsByQpu.values()].flat();
  const center = [0, 1].map((axis) => averageAxis(allQubits, axis));
  const measureOffset = (qubit) => Math.hypot(...center.map((value, axis) => coordinates[qubit][axis] - value));
  const radius = allQubits.reduce((largest, qubit) => Math.max(largest, measureOffset(qubit)), 1);
  return positions.map((direction, qpu) =>
    center.map((value, axis) =>
      qubitsByQpu.has(qpu) ? averageAxis(qubitsByQpu.get(qpu), axis) : value + radius * direction[axis],
    ),
  );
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

function buildQubitTrace(qubitsByQpu, partition, coordinates) {
  const qubits = [...qubitsByQpu.values()].flat();
  return {
    mode: "markers",
    x: qubits.map((qubit) => coordinates[qubit][0]),
    y: qubits.map((qubit) => coordinates[qubit][1]),
    marker: {
      color: qubits.map((qubit) => getQpuColor(partition[qubit])),
      size: Math.max(2, Math.min(14, 200 / Math.sqrt(qubits.length))),
      symbol: "diamond",
    },
    hovertext: qubits.map((qubit) => `qubit ${qubit} on QPU ${partition[qubit]}`),
    hoverinfo: "text",
    showlegend: false,
  };
}

function buildPartitionMap({ plan, qpus, links }) {
  if (!plan?.partition) return null;
  const qubitsByQpu = Map.groupBy(listUsedQubits(plan.partition), (qubit) => plan.partition[qubit]);
  const coordinates = indexCoordinates(plan);
  const positions = locateQpus(qpus.length, qubitsByQpu, coordinates);
  const qpuTrace = {
    mode: qpus.length <= MAX_LABELLED_QPUS ? "markers+text" : "markers",
    x: positions.map(([x]) => x),
    y: positions.map(([, y]) => y),
    text: qpus.map(({ qpu }) => String(qpu)),
    textfont: { size: qpus.length > 16 ? 9 : 12, weight: "bold", shadow: "auto" },
    textposition: coordinates ? "top center" : "middle center",
    marker: {
      color: "rgba(0, 0, 0, 0)",
      size: Math.max(4, Math.min(28, 100 / Math.sqrt(qpus.length))),
      line: { color: qpus.map(({ qpu }) => getQpuColor(qpu)), width: 2 },
    },
    hovertext: qpus.map((qpu) => describeQpu(qpu, qubitsByQpu.get(qpu.qpu))),
    hoverinfo: "text",
    showlegend: false,
  };
  const qubitTraces = coordinates ? [buildQubitTrace(qubitsByQpu, plan.partition, coordinates)] : [];
  return {
    traces: [...buildLinkTraces(links, positions), ...qubitTraces, qpuTrace],
    layout: {
      xaxis: { visible: false },
      yaxis: { visible: false, scaleanchor: "x", autorange: "reversed" },
    },
  };
}

function buildOccupancyChart({ plan }) {
  if (!plan?.timeline?.occupancy?.length) return null;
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
  qubit_count: "Qubits",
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
