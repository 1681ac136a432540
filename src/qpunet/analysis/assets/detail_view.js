// One configuration's figures, parameters and charts.
"use strict";

function listFigures(result, { points }) {
  const distance = result.plan?.circuit_distance;
  const estimate = result.estimate?.has_other_plan ? result.estimate.own_plan_estimate : result.estimate;
  return [
    ["State", result.disputed ? `${result.state}, disputed` : result.state],
    ["Computed as", result.source ? `#${result.source.index} of sweep ${result.source.sweep_id}` : MISSING],
    ["Committed shots", formatShots(result)],
    ["Reused shots", formatNumber(result.reused_shots || null)],
    ["Decoder", result.decoder],
    ["Sampled error rate per shot", result.logical_error_rate === 0 ? `0 (${formatInterval(result.confidence_interval)})` : formatRate(result.logical_error_rate)],
    ["Sampled error rate per round", isLowerBound(points.round_rate) ? "saturated" : formatRate(result.logical_error_rate_per_round)],
    ["Sampled error rate per second", points.second_rate ? formatRate(result.logical_error_rate_per_second) : MISSING],
    ["Estimated error rate per shot", formatRate(estimate?.logical_error_rate)],
    ["Estimated error rate per second", formatRate(estimate?.logical_error_rate_per_second)],
    ["Runs of the estimate", formatNumber(estimate?.run_count)],
    ["Predicted error rate per shot", formatRate(result.predicted_error_rate)],
    ["Impossible shots", formatRate(result.impossible_fraction)],
    ["Ebits per shot", formatNumber(result.ebits_per_shot)],
    ["Remote gates", formatNumber(result.remote_gate_count)],
    ["State teleports", formatNumber(result.state_teleport_count)],
    ["Correction bits per shot", formatNumber(result.correction_bits_per_shot)],
    ["QPUs in use", formatNumber(result.used_qpu_count)],
    ["Mean duration", formatTime(result.mean_duration_s)],
    ["Attempts per shot", formatNumber(result.attempts_per_shot)],
    ["Expired pairs per shot", formatNumber(result.expired_pairs_per_shot)],
    ["Erased and late pairs per shot", formatNumber(result.erased_pairs_per_shot || null)],
    ["Mean pair fidelity", formatNumber(result.mean_pair_fidelity)],
    ["Lowest pair fidelity", formatNumber(result.min_pair_fidelity)],
    ["Oldest pair", formatTime(result.max_pair_age_s)],
    ["Circuit distance", distance ? `${distance.before ?? MISSING} to ${distance.after ?? MISSING}` : MISSING],
    ["Outcome digest", result.outcome_digest ?? MISSING],
  ];
}

function createDetailCharts(result, fixed, suffix) {
  const qpuOptions = Object.entries(QPU_FIGURES).filter(([key]) => buildQpuChart(result, key));
  const [qpuKey, qpuControl] = createChoice(`qpu${suffix}`, "Figure", qpuOptions);
  const [shots, pilot] = [describeShots([result]), "Predicted by the plan's pilot run"];
  const charts = [
    ["map", "Partition and links", buildPartitionMap(result), `Initial placement. ${shots}`],
    ["qpus", "By QPU", buildQpuChart(result, qpuKey), shots, qpuControl],
    ["occupancy", "Occupancy over time", buildOccupancyChart(result), pilot],
    ["ages", "Pair ages", buildPairAgeChart(result), pilot],
    ["outcomes", "Outcomes", buildOutcomeChart(result), shots],
  ];
  return charts.map(([id, title, figure, note, controls]) =>
    createChart(id + suffix, title, { title, fixed, note, subject: result.index, ...figure }, { controls }),
  );
}

/** `position` is 1 for the Z basis of X plus Z, and otherwise 0. */
function createDetailView({ comparison, getRow, onSelect }, result, position) {
  const [row, suffix] = [getRow(result.index), position ? "-z" : ""];
  const { reason } = row.sources.find(({ index }) => index === result.index); // The details have an older queue position.
  const label = [row.label, row.is_uncut && describeValues(row, comparison.reference_keys)].filter(Boolean).join(", ");
  const fixedLabel = row.is_uncut ? (row.unmatched_note ?? comparison.reference_label) : comparison.fixed_label;
  const pooledRuns = row.indices.filter((index) => index !== result.index).map((index) => createButton(`#${index}`, () => onSelect(index)));
  const formatList = (list) => JSON.stringify(list, (_, value) => value ?? undefined).replace(/(?<=^.{400}).+/, "\u2026");
  const formatValue = (value) => (Array.isArray(value) ? formatList(value) : `${value ?? MISSING}`);
  const parameters = Object.entries(result.parameters).map(([key, value]) => [key, formatValue(value)]);
  return createElement(
    "section",
    { id: `detail${suffix}` },
    createElement("h2", {}, `Configuration #${result.index}${label && `: ${label}`}`),
    createBlock(
      "card",
      reason && createElement("p", { className: "alert" }, reason),
      result.plan?.bottleneck && createElement("p", {}, createElement("strong", {}, "Bottleneck: "), result.plan.bottleneck),
      pooledRuns.length > 0 && createBlock("controls", "Its row also pools", pooledRuns),
      createDefinitionList(listFigures(result, row)),
      createElement("details", {}, createElement("summary", {}, "Parameters"), createDefinitionList(parameters)),
    ),
    createBlock("grid", createDetailCharts(result, [label, fixedLabel].filter(Boolean).join(", "), suffix)),
  );
}
