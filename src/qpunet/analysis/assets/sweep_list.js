// The dashboard's lists of sweeps, and what a user can do with a sweep.
"use strict";

const PAGE_SIZE = 20;
const DOWNLOAD_TIMEOUT_MS = 600000;
const FILE_NAMES = { json: "results.json", csv: "results.csv", html: "report.html" };
const LIST_TITLES = { queue: "Unfinished sweeps", history: "All sweeps" };

const isActive = (summary) => ["queued", "running"].includes(summary.state);
const formatSubmissionTime = (summary) => new Date(summary.submitted_at * 1000).toLocaleString();
const getPageIndex = (list) => Math.max(parseInt(getSetting(list)) || 0, 0);

/**
 * One sweep more than a page tells whether another page follows. While the pointer is in a table
 * with Cancel buttons, both lists keep their rows, so that no other button moves under it.
 */
async function fetchSweepList(list, previous) {
  const query = new URLSearchParams({
    search: getSetting("search")?.trim() ?? "",
    user: getSetting("user")?.trim() ?? "",
    active: list === "queue",
    offset: getPageIndex(list) * PAGE_SIZE,
    limit: PAGE_SIZE + 1,
  });
  const { sweeps } = await fetchDocument(`sweeps?${query}`);
  const isPinned = previous?.query === String(query) && document.querySelector("tbody:hover button");
  if (!isPinned) return { query: String(query), summaries: sweeps };
  const updateSummary = ({ sweep_id: id }) => sweeps.find((summary) => summary.sweep_id === id) ?? fetchDocument(`sweeps/${id}/progress`);
  const summaries = await Promise.all(previous.summaries.map(updateSummary));
  return { query: String(query), summaries, hasPendingRows: sweeps.some((summary) => !summaries.includes(summary)) };
}

/** The history is requested after the queue, so a sweep that is in both has its newer summary in both. */
async function refreshSweepLists(visit) {
  const queue = await fetchSweepList("queue", visit.queue);
  const history = await fetchSweepList("history", visit.history);
  queue.summaries = queue.summaries.map((summary) => history.summaries.find((other) => other.sweep_id === summary.sweep_id) ?? summary);
  Object.assign(visit, { queue, history });
}

function formatShotRate(summary) {
  return formatNumber((isActive(summary) && summary.shots_per_second) || null);
}

function formatTimeLeft({ remaining_seconds: seconds, active_estimate_count: estimateCount }) {
  const parts = [seconds && formatTime(Math.ceil(seconds), WAIT_UNITS, 2), estimateCount && `${estimateCount} estimates`];
  return parts.filter(Boolean).join(" and ") || MISSING;
}

function describeEstimates({ configurations }) {
  const estimates = configurations.map(({ estimate }) => estimate).filter(Boolean);
  const doneCount = estimates.filter(({ state }) => state === "completed").length;
  const others = describeStates(estimates.filter((estimate) => !isActive(estimate) && estimate.state !== "completed"));
  return estimates.length ? `${formatNumber(doneCount)} of ${formatNumber(estimates.length)} done${others && `, ${others}`}` : MISSING;
}

function createCancelButton(summary) {
  const { name, is_administrator: isAdministrator } = session.account;
  if (!isActive(summary) || !(isAdministrator || summary.user === name)) return null;
  const subject = `"${summary.name}" of ${summary.user} (${summary.sweep_id}, submitted ${formatSubmissionTime(summary)})`;
  const cancelSweep = () =>
    confirm(`Cancel ${subject}? Its committed shots stay readable.`) &&
    runAction("cancel the sweep", () => sendRequest(`sweeps/${summary.sweep_id}/cancel`, { method: "POST" }));
  return createButton("Cancel", cancelSweep, { ariaLabel: `Cancel ${summary.name}` });
}

async function downloadResults({ sweep_id: sweepId }, format) {
  const response = await sendRequest(`sweeps/${sweepId}/download?format=${format}`, { timeoutMs: DOWNLOAD_TIMEOUT_MS });
  const href = URL.createObjectURL(await response.blob());
  createElement("a", { href, download: `${sweepId}-${FILE_NAMES[format]}` }).click();
  URL.revokeObjectURL(href);
}

function listValidityRows({ successor_ids: successorIds, predecessor_id: predecessorId, disputed_count: disputedCount }) {
  const createRow = (title, id) => [title, createElement("a", { href: `#sweep=${encodeURIComponent(id)}` }, id)];
  const rows = [
    ...successorIds.map((id) => createRow("Superseded work continues as", id)),
    predecessorId && createRow("Successor of", predecessorId),
    disputedCount && ["Disputed configurations", formatNumber(disputedCount)],
  ];
  return rows.filter(Boolean);
}

function createSweepActions(progress) {
  const downloads = Object.entries(FILE_NAMES).map(([format, name]) =>
    createButton(`Download ${name}`, () => runAction(`download ${name}`, () => downloadResults(progress, format))),
  );
  const figures = createDefinitionList([
    ["User", progress.user],
    ["Shots per second", formatShotRate(progress)],
    ["Time left", formatTimeLeft(progress)],
    ["Estimates", describeEstimates(progress)],
    ["Shots in unfinished batches", formatNumber(progress.uncommitted_shots || null)],
    ["Shots awaiting an audit", formatNumber(progress.held_shots || null)],
    ...listValidityRows(progress),
  ]);
  return createCard("progress", "Progress", figures, createBlock("controls", downloads, createCancelButton(progress)));
}

function createSweepFilters(userNames) {
  const createFilter = (name, title) => {
    const oninput = (event) => changeQuery({ [name]: event.target.value, queue: "", history: "" });
    const input = createElement("input", { id: name, type: "search", value: getSetting(name) ?? "", oninput });
    input.setAttribute("list", `${name}-suggestions`);
    return createElement("label", {}, title, input);
  };
  const suggestions = createElement("datalist", { id: "user-suggestions" }, userNames.map((value) => createElement("option", { value })));
  return createBlock("controls", createFilter("search", "Search by name or ID"), createFilter("user", "User"), suggestions);
}

function createSweepList(list, content) {
  if (!content) return createCard(list, LIST_TITLES[list], createBlock("muted", "Not loaded yet."));
  const { summaries, hasPendingRows } = content;
  const createLink = ({ sweep_id: id, name }) => createElement("a", { href: `#sweep=${encodeURIComponent(id)}` }, name);
  const createBar = (summary) =>
    createElement("progress", { value: 1 - summary.remaining_shots / summary.requested_shots, ariaLabel: "Progress" });
  const columns = [
    ["Sweep", (summary) => [createLink(summary), createBlock("muted", summary.sweep_id)], "text"],
    ["User", (summary) => summary.user, "name"],
    ["Submitted", formatSubmissionTime],
    ["Configurations", (summary) => Object.entries(summary.state_counts).map(([state, n]) => `${n} ${state}`).join(", "), "name"],
    ["Committed shots", formatShots],
    ["", (summary) => isActive(summary) && summary.remaining_shots > 0 && createBar(summary)],
    ["Shots/s", formatShotRate],
    ["Time left", formatTimeLeft],
    ["", createCancelButton],
  ];
  const pageIndex = getPageIndex(list);
  // A button with `disabled` would lose the focus on the last page.
  const createPageButton = (text, index, isEnabled) =>
    createButton(text, () => isEnabled && changeQuery({ [list]: index || "" }), { ariaDisabled: String(!isEnabled) });
  const hasNextPage = summaries.length > PAGE_SIZE;
  const pages = [createPageButton("Newer", pageIndex - 1, pageIndex > 0), `Page ${pageIndex + 1}`, createPageButton("Older", pageIndex + 1, hasNextPage)];
  const createRow = (summary, cells) => createElement("tr", { id: `${list}-${summary.sweep_id}` }, cells);
  const emptyNote = !summaries.length && (pageIndex > 0 ? "No older sweeps. " : "No sweeps. ");
  const note = hasPendingRows ? "Other sweeps appear when the pointer leaves the table. " : emptyNote;
  return createCard(
    list,
    LIST_TITLES[list],
    createTable(columns, summaries.slice(0, PAGE_SIZE), createRow),
    createBlock("controls muted", note, (pageIndex > 0 || hasNextPage) && pages),
  );
}
