// The live dashboard: the cluster at "#", and one sweep at "#sweep=ID".
"use strict";

const REFRESH_INTERVAL_MS = 2000;
const STALE_AFTER_MS = 5000;
const MIN_ERROR_DISPLAY_MS = 6000;

const dashboard = {
  cluster: null,
  queue: null,
  history: null,
  sweep: null,
  refreshedAt: null,
  staleReason: "",
  actionError: "",
  actionEndedAt: 0,
  requestRefresh: () => {},
};

/** Changes settings that the requests depend on. */
function changeQuery(changes) {
  changeSettings(changes);
  dashboard.requestRefresh();
}

async function runAction(description, action) {
  dashboard.actionError = "";
  await action().catch((error) => (dashboard.actionError = `Could not ${description}: ${describeFailure(error)}.`));
  dashboard.actionEndedAt = performance.now();
  renderPage();
  dashboard.requestRefresh();
}

/** Plotly takes seconds to load, and only a sweep's page needs it. */
function loadPlotly() {
  return new Promise((onload, onerror) => {
    document.head.append(createElement("script", { src: "dashboard/plotly.min.js", onload, onerror }));
  });
}

async function refreshSweep(sweepId) {
  const path = `sweeps/${encodeURIComponent(sweepId)}`;
  const progress = await fetchDocument(`${path}/progress`);
  const previous = dashboard.sweep?.sweepId === sweepId ? dashboard.sweep : null;
  const view = previous?.view ?? new SweepView((index) => fetchDocument(`${path}/configurations/${index}`));
  if (progress.revision !== previous?.progress.revision) {
    const comparison = fetchDocument(`${path}/comparison`, { timeoutMs: COMPARISON_TIMEOUT_MS });
    const [overview] = await Promise.all([comparison, window.Plotly ?? loadPlotly()]);
    view.setOverview(overview);
  }
  for (const { index, reason, estimate } of progress.configurations) {
    const result = view.overview.results.configurations[index];
    // A reason holds the queue position, which other sweeps change without a new revision.
    if (progress.revision === previous?.progress.revision) result.reason = reason;
    if (result.estimate) Object.assign(result.estimate, estimate);
  }
  dashboard.sweep = { sweepId, view, progress };
  await view.requestDetails(view.detailIndices);
}

async function refreshData() {
  const sweepId = getSetting("sweep");
  const token = getToken();
  const account = session.account ?? (await fetchDocument("account"));
  if (token !== getToken()) return;
  session.account = account;
  if (!sweepId || !dashboard.cluster) dashboard.cluster = await fetchDocument("cluster?detail=false");
  if (sweepId) await refreshSweep(sweepId);
  else [dashboard.queue, dashboard.history] = await Promise.all(["queue", "history"].map(fetchSweepList));
  Object.assign(dashboard, { refreshedAt: new Date(), staleReason: "" });
  if (performance.now() > dashboard.actionEndedAt + MIN_ERROR_DISPLAY_MS) dashboard.actionError = "";
}

/** A page can call only its own host, so it offers the same view on the others. */
function createStaleNotice() {
  const { staleReason, refreshedAt, cluster } = dashboard;
  if (!refreshedAt) return `Cannot load this page: ${staleReason}.`;
  const others = cluster.hosts.filter(({ endpoint }) => endpoint && endpoint !== location.origin).slice(0, 3);
  const openHost = ({ endpoint }) => location.assign(`${endpoint}/${buildFragment({ token: getToken() })}`);
  return [
    `This data is stale, from ${refreshedAt.toLocaleTimeString()}: ${staleReason}.`,
    others.map((host) => createButton(`Try ${host.host}`, () => openHost(host))),
  ];
}

function createSignInForm() {
  const onsubmit = (event) => {
    event.preventDefault();
    signIn(event.target.elements.token.value);
    changeQuery({});
  };
  const input = createElement("input", { id: "token", type: "password", size: 50, autocomplete: "off", required: true });
  const fields = [createElement("label", {}, "Token from your client.toml", input), createElement("button", {}, "Sign in")];
  return createElement("form", { id: "sign-in", className: "card controls", onsubmit }, fields);
}

function createContent() {
  const { sweep, cluster } = dashboard;
  if (!getToken()) return createSignInForm();
  if (session.account && sweep?.sweepId === getSetting("sweep")) return sweep.view.createElements(createSweepActions(sweep.progress));
  if (session.account && cluster && !getSetting("sweep")) return createClusterView(dashboard);
  return !dashboard.staleReason && createElement("p", {}, "Loading\u2026");
}

function createPage() {
  const isStale = getToken() && dashboard.staleReason;
  const message = getToken() ? [dashboard.actionError || null, isStale ? createStaleNotice() : null] : session.signOutReason;
  const signOutButton = createButton("Sign out", () => {
    signOut("");
    renderPage();
  });
  const account = session.account && createElement("span", {}, `Signed in as ${session.account.name}`);
  return [
    createElement("nav", {}, createElement("a", { href: "#" }, "qpunet"), getToken() && [account, signOutButton]),
    createElement("p", { id: "message", className: "banner", role: "alert" }, message || null),
    createBlock(isStale ? "stale" : "", createContent()),
  ];
}

/** Moves a token from the address into the tab's storage, so that it stays out of the history. */
function storeFragmentToken() {
  if (getSetting("token") != null) signIn(getSetting("token"));
  changeSettings({ token: "" });
}

function markStale(reason) {
  dashboard.staleReason = reason;
  renderPage();
  document.getElementById("token")?.focus();
}

/** Refreshes run one at a time, so that an older reply never replaces a newer one. */
async function refreshForever() {
  for (;;) {
    const requested = new Promise((resolve) => (dashboard.requestRefresh = resolve));
    if (getToken() && !document.hidden) {
      const timer = setTimeout(() => dashboard.staleReason || markStale("the host has not answered yet"), STALE_AFTER_MS);
      await refreshData()
        .finally(() => clearTimeout(timer))
        .then(renderPage, (error) => markStale(describeFailure(error)))
        .catch(reportError);
    }
    await Promise.race([requested, new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS))]);
  }
}

addEventListener("hashchange", () => {
  // The data of an earlier view may have lower counts than the view that the user leaves.
  Object.assign(dashboard, { refreshedAt: null, actionError: "", queue: null, history: null });
  if (dashboard.sweep?.sweepId !== getSetting("sweep")) dashboard.sweep = null;
  storeFragmentToken();
  dashboard.requestRefresh();
});
document.addEventListener("visibilitychange", () => dashboard.requestRefresh());
storeFragmentToken();
refreshForever();
