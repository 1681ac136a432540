// The live dashboard: the cluster at "#", and one sweep at "#sweep=ID".
"use strict";

const REFRESH_INTERVAL_MS = 2000;
const STALE_AFTER_MS = 5000;
const MIN_ERROR_DISPLAY_MS = 6000;
const HOST_LIST_INTERVAL_MS = 10000;

const dashboard = { visit: null, listPosition: null, pendingActions: [], hostsRequestedAt: -Infinity, actionError: "", actionEndedAt: 0 };
let plotlyRequest = null;

/**
 * A visit lasts while the token and the sweep in the address stay the same, and owns all data that
 * is loaded for it. A reply can only change the visit that requested it, so no later visit shows it.
 */
function getCurrentVisit() {
  const [token, sweepId] = [getToken(), getSetting("sweep")];
  if (dashboard.visit?.token !== token || dashboard.visit.sweepId !== sweepId) {
    if (dashboard.visit?.history) dashboard.listPosition = readListPosition(dashboard.visit);
    const data = { cluster: null, queue: null, history: null, sweep: null, isDeleted: false };
    dashboard.visit = { token, sweepId, ...data, refreshedAt: null, staleReason: "", requestRefresh: null };
    dashboard.actionError = "";
    refreshWhileCurrent(dashboard.visit);
  }
  return dashboard.visit;
}

function requestRefresh() {
  getCurrentVisit().requestRefresh();
}

/** Changes settings that the requests depend on. Back undoes the change if it `isNewEntry` of the history. */
function changeQuery(changes, isNewEntry = true) {
  (isNewEntry ? pushSettings : changeSettings)(changes);
  requestRefresh();
}

/** The page shows `description` from the start of the `action`, however long its host takes. */
async function runAction(description, action) {
  dashboard.actionError = "";
  dashboard.pendingActions.push(description);
  renderPage();
  await action().catch((error) => {
    const isUncertain = !description.startsWith("download") && !(error.cause?.status < 500);
    dashboard.actionError = `Could not ${description}: ${describeFailure(error)}. ${isUncertain ? "The change may still take effect. " : ""}`;
  });
  dashboard.pendingActions.splice(dashboard.pendingActions.indexOf(description), 1);
  dashboard.actionEndedAt = performance.now();
  renderPage();
  requestRefresh();
}

/** Plotly takes seconds to load, and only a sweep's page needs it. */
function loadPlotly() {
  plotlyRequest ??= new Promise((onload, onerror) => {
    document.head.append(createElement("script", { src: "dashboard/plotly.min.js", onload, onerror }));
  });
  plotlyRequest.catch(() => (plotlyRequest = null));
  return plotlyRequest;
}

async function refreshSweep(visit) {
  const path = `sweeps/${encodeURIComponent(visit.sweepId)}`;
  const progress = await fetchDocument(`${path}/progress`);
  const view = visit.sweep?.view ?? new SweepView((index) => fetchDocument(`${path}/configurations/${index}`));
  const hasNewRevision = progress.revision !== visit.sweep?.progress.revision;
  if (hasNewRevision) {
    const comparison = fetchDocument(`${path}/comparison`, { timeoutMs: COMPARISON_TIMEOUT_MS });
    const [overview] = await Promise.all([comparison, loadPlotly()]);
    view.setOverview(overview);
  }
  // The later of the two replies has precedence. A reason holds the queue position, which other
  // sweeps change without a new revision.
  for (const { index, reason, estimate } of progress.configurations) {
    const result = view.overview.results.configurations[index];
    if (!hasNewRevision) result.reason = reason;
    if (result.estimate) Object.assign(result.estimate, { ...estimate, ...(hasNewRevision && result.estimate) });
  }
  visit.sweep = { view, progress };
  await view.requestDetails(view.detailIndices);
}

async function refreshCluster(visit) {
  dashboard.hostsRequestedAt = performance.now();
  visit.cluster = await fetchDocument("cluster?detail=false");
  session.hosts = visit.cluster.hosts;
}

/** A sweep's page needs the hosts only to offer them once its own fails, so it does not wait for them. */
async function refreshData(visit) {
  const account = session.account ?? (await fetchDocument("account"));
  if (visit !== dashboard.visit) return;
  session.account = account;
  if (!visit.sweepId) {
    await refreshCluster(visit);
    await refreshSweepLists(visit);
  } else {
    if (performance.now() > dashboard.hostsRequestedAt + HOST_LIST_INTERVAL_MS) refreshCluster(visit).catch(() => {});
    await refreshSweep(visit).catch((error) => {
      if (!isDeletion(error)) throw error;
      Object.assign(visit, { sweep: null, isDeleted: true });
    });
  }
  Object.assign(visit, { refreshedAt: new Date(), staleReason: "" });
  if (performance.now() > dashboard.actionEndedAt + MIN_ERROR_DISPLAY_MS) dashboard.actionError = "";
}

/** A page can call only its own host, so it offers the same view on the others. */
function createStaleNotice({ staleReason, refreshedAt, isHostAnswering }) {
  const isCandidate = ({ endpoint }) => !isHostAnswering && endpoint && endpoint !== location.origin;
  const others = session.hosts.filter(isCandidate).slice(0, 3);
  const openHost = ({ endpoint }) => location.assign(`${endpoint}/${buildFragment({ token: getToken() })}`);
  return [
    `${refreshedAt ? `This data is stale, from ${refreshedAt.toLocaleTimeString()}` : "Cannot load this page"}: ${staleReason}.`,
    others.map((host) => createButton(`Try ${host.host}`, () => openHost(host))),
  ];
}

function createSignInForm() {
  const onsubmit = (event) => {
    event.preventDefault();
    signIn(event.target.elements.token.value);
    renderPage();
  };
  const input = createElement("input", { id: "token", type: "password", size: 50, autocomplete: "off", required: true });
  const fields = [createElement("label", {}, "Token from your client.toml", input), createElement("button", {}, "Sign in")];
  return createElement("form", { id: "sign-in", className: "card controls", onsubmit }, fields);
}

function createContent(visit) {
  const { token, sweepId, sweep, cluster, staleReason, isDeleted } = visit;
  if (!token) return createSignInForm();
  if (isDeleted) return createCard("deleted", `Sweep ${sweepId} was deleted`, createElement("a", { href: "#" }, "All sweeps"));
  if (session.account && sweep) return sweep.view.createElements(createProgressCard(sweep.progress));
  if (session.account && cluster && !sweepId) return createClusterView(visit);
  return !staleReason && createElement("p", {}, "Loading\u2026");
}

function getPageTitle({ token, sweepId, sweep, isDeleted }) {
  if (!token) return "Sign in";
  if (sweep) return `${sweep.progress.name} (${sweep.progress.state}, ${sweepId})`;
  if (sweepId) return `Sweep ${sweepId}${isDeleted ? " (deleted)" : ""}`;
  return ["Sweeps", ...FILTER_NAMES.filter(getSetting).map((name) => `${name}=${getSetting(name)}`)].join(", ");
}

function createPage() {
  const visit = getCurrentVisit();
  document.title = `${getPageTitle(visit)} - qpunet`;
  const pending = dashboard.pendingActions.map((description) => `Waiting for the host to ${description}\u2026 `);
  const message = visit.token ? [dashboard.actionError || null, visit.staleReason ? createStaleNotice(visit) : null] : session.signOutReason;
  const signOutButton = createButton("Sign out", () => {
    signOutAllTabs();
    renderPage();
  });
  const account = session.account && createElement("span", {}, `Signed in as ${session.account.name}`);
  return [
    createElement("nav", {}, createElement("a", { href: "#" }, "qpunet"), visit.token && [account, signOutButton]),
    createElement("p", { id: "message", className: "banner", role: "alert" }, message || null),
    createElement("p", { id: "pending", className: "notice", role: "status" }, pending),
    createBlock(visit.staleReason ? "stale" : "", createContent(visit)),
  ];
}

/** Moves a token from the address into the tab's storage, so that it stays out of the history. */
function storeFragmentToken() {
  if (getSetting("token") != null) signIn(getSetting("token"));
  changeSettings({ token: "" });
}

function markStale(visit, reason, isHostAnswering = false) {
  Object.assign(visit, { staleReason: reason, isHostAnswering });
  renderPage();
  document.getElementById("token")?.focus();
}

/** A visit's refreshes run one at a time, so that an older reply never replaces a newer one. */
async function refreshWhileCurrent(visit) {
  while (visit === dashboard.visit) {
    const requested = new Promise((resolve) => (visit.requestRefresh = resolve));
    if (visit.token && !document.hidden) {
      const timer = setTimeout(() => visit.staleReason || markStale(visit, "the host has not answered yet"), STALE_AFTER_MS);
      await refreshData(visit)
        .finally(() => clearTimeout(timer))
        .then(renderPage, (error) => markStale(visit, describeFailure(error), error.cause?.status < 500))
        .catch(reportError);
      if (visit === dashboard.visit && visit.history && dashboard.listPosition) {
        restoreListPosition(visit, dashboard.listPosition);
        dashboard.listPosition = null;
      }
    }
    await Promise.race([requested, new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS))]);
  }
}

addEventListener("hashchange", () => {
  storeFragmentToken();
  requestRefresh();
});
document.addEventListener("visibilitychange", requestRefresh);
storeFragmentToken();
shareTokenBetweenTabs(renderPage);
