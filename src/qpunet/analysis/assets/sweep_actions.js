// A sweep's progress in the dashboard, and what a user can do with a sweep.
"use strict";

const DOWNLOAD_TIMEOUT_MS = 600000;
const DOWNLOADS = {
  "results.json": "download?format=json",
  "results.csv": "download?format=csv",
  "report.html": "download?format=html",
  "sweep.zip": "files",
};

const isActive = (summary) => ["queued", "running"].includes(summary.state);
const mayChange = (summary) => summary.state !== "deleted" && (session.account.is_administrator || summary.user === session.account.name);
const describeSweep = (summary) => `"${summary.name}" of ${summary.user} (${summary.sweep_id}, submitted ${formatDate(summary.submitted_at)})`;
const createSweepLink = (sweepId, text = sweepId) => createElement("a", { href: `#sweep=${encodeURIComponent(sweepId)}` }, text);

function formatShotRate(summary) {
  return formatNumber((isActive(summary) && summary.shots_per_second) || null);
}

/** The wait is the host's, and the time of day the browser's, so a difference of their clocks has no effect. */
function formatForecast(seconds) {
  if (seconds == null) return "unknown";
  const date = new Date(Date.now() + 1000 * seconds);
  const style = { timeStyle: "short", ...(date.toDateString() !== new Date().toDateString() && { dateStyle: "medium" }) };
  const wait = `in ${formatTime(Math.ceil(seconds), WAIT_UNITS, 2)}`;
  return isNaN(date) ? wait : `${wait} (${date.toLocaleString(undefined, style)})`;
}

function formatExpectedStart(summary) {
  if (!isActive(summary)) return MISSING;
  if (summary.seconds_until_start === 0) return summary.state === "queued" ? "now" : "started";
  return formatForecast(summary.seconds_until_start);
}

function formatExpectedFinish(summary) {
  return isActive(summary) ? formatForecast(summary.remaining_seconds) : MISSING;
}

function describeEstimates({ configurations }) {
  const estimates = configurations.map(({ estimate }) => estimate).filter(Boolean);
  const doneCount = estimates.filter(({ state }) => state === "completed").length;
  const others = describeStates(estimates.filter((estimate) => !isActive(estimate) && estimate.state !== "completed"));
  return estimates.length ? `${formatNumber(doneCount)} of ${formatNumber(estimates.length)} done${others && `, ${others}`}` : MISSING;
}

/** Each tag links to the list of the sweeps that have it. */
function createTagLinks({ tags }) {
  return tags.map((tag) => createElement("a", { className: "tag", href: `#${new URLSearchParams({ tag })}` }, tag));
}

function cancelSweep(summary) {
  if (!confirm(`Cancel ${describeSweep(summary)}? Its committed shots stay readable.`)) return;
  runAction("cancel the sweep", () => sendRequest(`sweeps/${summary.sweep_id}/cancel`, { method: "POST" }));
}

function deleteSweep(summary) {
  if (!confirm(`Delete ${describeSweep(summary)}? Its results and files cannot be restored.`)) return;
  runAction("delete the sweep", () => sendRequest(`sweeps/${summary.sweep_id}`, { method: "DELETE" }));
}

/** Text that is no integer is sent as it is, so that the host's error names it. */
function prioritizeSweep(summary) {
  const text = prompt(`Priority of ${describeSweep(summary)}. Of one user's sweeps, the highest runs first.`, summary.priority)?.trim();
  if (text == null) return;
  const body = { priority: /^[-+]?\d+$/.test(text) ? Number(text) : text };
  runAction("set the priority", () => sendRequest(`sweeps/${summary.sweep_id}/prioritize`, { method: "POST", body }));
}

/** Returns the buttons of the changes that the user may make. Each has its own ID, so that the focus never passes from Cancel to Delete. */
function createChangeButtons(summary, idPrefix) {
  const changes = isActive(summary) ? { Prioritize: prioritizeSweep, Cancel: cancelSweep } : { Delete: deleteSweep };
  return Object.entries(mayChange(summary) ? changes : {}).map(([text, change]) =>
    createButton(text, () => change(summary), { id: `${idPrefix} ${text}`, ariaLabel: `${text} ${summary.name}` }),
  );
}

async function downloadFile({ sweep_id: sweepId }, name) {
  const response = await sendRequest(`sweeps/${sweepId}/${DOWNLOADS[name]}`, { timeoutMs: DOWNLOAD_TIMEOUT_MS });
  const href = URL.createObjectURL(await response.blob());
  createElement("a", { href, download: `${sweepId}-${name}` }).click();
  URL.revokeObjectURL(href);
}

function createProgressCard(progress) {
  const downloads = Object.keys(DOWNLOADS).map((name) =>
    createButton(`Download ${name}`, () => runAction(`download ${name}`, () => downloadFile(progress, name))),
  );
  const figures = createDefinitionList([
    ["User", progress.user],
    ["Submitted", formatDate(progress.submitted_at)],
    ["Tags", progress.tags.length ? createTagLinks(progress) : MISSING],
    ["Priority", isActive(progress) ? progress.priority : MISSING],
    ["Shots per second", formatShotRate(progress)],
    ["Expected start", formatExpectedStart(progress)],
    ["Expected finish", formatExpectedFinish(progress)],
    ["Estimates", describeEstimates(progress)],
    ["Shots in unfinished batches", formatNumber(progress.uncommitted_shots || null)],
    ["Shots awaiting an audit", formatNumber(progress.held_shots || null)],
    ...progress.successor_ids.map((id) => ["Superseded work continues as", createSweepLink(id)]),
    ["Successor of", progress.predecessor_id ? createSweepLink(progress.predecessor_id) : MISSING],
    ["Disputed configurations", formatNumber(progress.disputed_count || null)],
  ]);
  return createCard("progress", "Progress", figures, createBlock("controls", downloads, createChangeButtons(progress, "progress")));
}
