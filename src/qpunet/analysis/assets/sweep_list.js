// The dashboard's lists of sweeps, and their filters.
"use strict";

const PAGE_SIZE = 20;
const LIST_TITLES = { queue: "Unfinished sweeps", history: "All sweeps" };
const SWEEP_STATES = ["queued", "running", "completed", "refused", "failed", "cancelled", "superseded"];
const FILTER_NAMES = ["search", "user", "tag", "state", "since"];
const FIRST_PAGES = { queue: "", history: "" };

const getPageIndex = (list) => Math.max(parseInt(getSetting(list)) || 0, 0);

/** Returns the [name, value] of each filter that is set. A date starts at the browser's midnight. */
function listFilterParameters() {
  const values = Object.fromEntries(FILTER_NAMES.map((name) => [name, getSetting(name)?.trim()]));
  const startMs = new Date(`${values.since}T00:00`).getTime();
  if (!isNaN(startMs)) values.since = String(Math.max(startMs / 1000, 0));
  return Object.entries(values).filter(([, value]) => value);
}

async function fetchSummary(previous) {
  try {
    return await fetchDocument(`sweeps/${previous.sweep_id}/progress`);
  } catch (error) {
    if (isDeletion(error)) return { ...previous, state: "deleted", state_counts: { deleted: previous.configuration_count } };
    throw error;
  }
}

/**
 * One sweep more than a page tells whether another page follows. While the pointer is in a table
 * with buttons, both lists keep their rows, so that no other button moves under it.
 */
async function fetchSweepList(list, previous) {
  const page = { active: list === "queue", offset: getPageIndex(list) * PAGE_SIZE, limit: PAGE_SIZE + 1 };
  const query = String(new URLSearchParams([...listFilterParameters(), ...Object.entries(page)]));
  const { sweeps } = await fetchDocument(`sweeps?${query}`);
  const isPinned = previous?.query === query && matchMedia("(hover: hover)").matches && document.querySelector("tbody:hover button");
  if (!isPinned) return { query, summaries: sweeps };
  const updateSummary = (old) => sweeps.find((summary) => summary.sweep_id === old.sweep_id) ?? fetchSummary(old);
  const summaries = await Promise.all(previous.summaries.map(updateSummary));
  return { query, summaries, hasPendingRows: sweeps.some((summary) => !summaries.includes(summary)) };
}

/** The history is requested after the queue, so a sweep that is in both has its newer summary in both. */
async function refreshSweepLists(visit) {
  const queue = await fetchSweepList("queue", visit.queue);
  const history = await fetchSweepList("history", visit.history);
  queue.summaries = queue.summaries.map((summary) => history.summaries.find((other) => other.sweep_id === summary.sweep_id) ?? summary);
  Object.assign(visit, { queue, history });
}

const listScrollBoxes = () => Object.keys(LIST_TITLES).map((list) => document.querySelector(`#${list} .scroll`));

/** Returns the scroll offsets of the window and of both lists, with the `query` of each list. */
function readListPosition({ queue, history }) {
  return { query: `${queue.query} ${history.query}`, scrollY, offsets: listScrollBoxes().map((box) => box?.scrollTop ?? 0) };
}

function restoreListPosition(visit, position) {
  if (position.query !== readListPosition(visit).query) return;
  listScrollBoxes().forEach((box, index) => box?.scrollTo(0, position.offsets[index]));
  scrollTo(0, position.scrollY);
}

/** `suggestions` are lists of values by filter. */
function createSweepFilters(suggestions) {
  const createFilter = (name, title, type = "search") => {
    const oninput = (event) => changeQuery({ [name]: event.target.value, ...FIRST_PAGES }, !getSetting(name));
    const input = createElement("input", { id: name, type, value: getSetting(name) ?? "", oninput });
    input.setAttribute("list", `${name}-suggestions`);
    const options = listDistinct(suggestions[name] ?? []).sort().map((value) => createElement("option", { value }));
    return [createElement("label", {}, title, input), createElement("datalist", { id: `${name}-suggestions` }, options)];
  };
  const states = [["", "all"], ...SWEEP_STATES.map((state) => [state, state])];
  const [, stateControl] = createChoice("state", "State", states, "", (changes) => changeQuery({ ...changes, ...FIRST_PAGES }));
  const hasFilter = FILTER_NAMES.some(getSetting);
  const clearFilters = () => hasFilter && changeQuery({ ...Object.fromEntries(FILTER_NAMES.map((name) => [name, ""])), ...FIRST_PAGES });
  return createBlock(
    "controls",
    createFilter("search", "Search by name or ID"),
    createFilter("user", "User"),
    createFilter("tag", "Tag"),
    stateControl,
    createFilter("since", "Submitted since", "date"),
    createButton("Clear", clearFilters, { ariaDisabled: String(!hasFilter) }),
  );
}

/** With `max_errors`, `remaining_shots` is only a limit, so the expected finish also bounds the shots to come. */
function computeProgress({ committed_shots: committed, remaining_shots: limit, shots_per_second: rate, remaining_seconds: seconds }) {
  return committed / (committed + Math.min(limit, rate * seconds || Infinity));
}

function createSweepList(list, content) {
  if (!content) return createCard(list, LIST_TITLES[list], createBlock("muted", "Not loaded yet."));
  const { summaries, hasPendingRows } = content;
  const describeProgress = (summary) => [
    summary.remaining_shots > 0 && createElement("progress", { value: computeProgress(summary), ariaLabel: "Progress" }),
    summary.shots_per_second > 0 && createBlock("muted", `${formatShotRate(summary)} a second`),
  ];
  const describeConfigurations = ({ state_counts: counts, active_estimate_count: estimating }) =>
    Object.entries({ ...counts, ...(estimating > 0 && { estimating }) }).map(([state, count]) => `${count} ${state}`).join(", ");
  const columns = [
    ["Sweep", (summary) => [createSweepLink(summary.sweep_id, summary.name), createBlock("muted", summary.sweep_id), createTagLinks(summary)], "text"],
    ["User", (summary) => summary.user, "name"],
    ["Submitted", (summary) => formatDate(summary.submitted_at), "name"],
    ["Priority", (summary) => isActive(summary) && summary.priority],
    ["Configurations", describeConfigurations, "name"],
    ["Committed shots", (summary) => [formatShots(summary), isActive(summary) && createBlock("", describeProgress(summary))], "name"],
    ["Expected start", formatExpectedStart, "name"],
    ["Expected finish", formatExpectedFinish, "name"],
    ["", (summary) => mayChange(summary) && createChangeButtons(summary, `${list}-${summary.sweep_id}`), "buttons"],
  ];
  const pageIndex = getPageIndex(list);
  const openPage = (index) => {
    changeQuery({ [list]: index || "" });
    document.querySelector(`#${list} .scroll`)?.scrollTo(0, 0);
    document.querySelector(`#${list} h3`).scrollIntoView({ block: "nearest" });
  };
  // A button with `disabled` would lose the focus on the last page.
  const createPageButton = (text, index, isEnabled) => createButton(text, () => isEnabled && openPage(index), { ariaDisabled: String(!isEnabled) });
  const hasNextPage = summaries.length > PAGE_SIZE;
  const pages = [createPageButton("Newer", pageIndex - 1, pageIndex > 0), `Page ${pageIndex + 1}`, createPageButton("Older", pageIndex + 1, hasNextPage)];
  const createRow = (summary, cells) => createElement("tr", { id: `${list}-${summary.sweep_id}` }, cells);
  const emptyNote = !summaries.length && (pageIndex > 0 ? "No older sweeps. " : `No sweeps${listFilterParameters().length ? " pass the filters" : ""}. `);
  const note = hasPendingRows ? "Other sweeps appear when the pointer leaves the table. " : emptyNote;
  return createCard(
    list,
    LIST_TITLES[list],
    createTable(columns, summaries.slice(0, PAGE_SIZE), createRow),
    createBlock("controls muted", note, (pageIndex > 0 || hasNextPage) && pages),
  );
}
