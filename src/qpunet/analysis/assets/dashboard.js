// The live dashboard: the cluster at "#", and one sweep at "#sweep=ID".
"use strict";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 20000;
const POSITION_HEADER = "Qpunet-Position";
const ROLES = ["etcd", "qpu", "link", "decoder"];

const getElement = (id) => document.getElementById(id);
const getFragment = () => new URLSearchParams(location.hash.slice(1));
let highestPosition = [0, 0];
let shownSweep = null;

/** Sends the highest ledger position seen, so that counts never go backward. */
async function fetchDocument(path) {
  const headers = {
    Authorization: `Bearer ${sessionStorage.getItem("token")}`,
    [POSITION_HEADER]: highestPosition.join("."),
  };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const position = response.headers.get(POSITION_HEADER)?.split(".").map(Number);
  if (position && (position[0] - highestPosition[0] || position[1] - highestPosition[1]) > 0) {
    highestPosition = position;
  }
  if (response.status === 401) sessionStorage.removeItem("token");
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail);
  return body;
}

function describeCounts(counts) {
  return counts.filter(([, count]) => count).map(([state, count]) => `${count} ${state}`).join(", ");
}

function drawTable(id, columns, rows, emptyText) {
  const content = rows.length ? createTable(columns, rows) : createElement("p", { className: "muted" }, emptyText);
  getElement(id).replaceChildren(content);
}

function drawQueue(sweeps) {
  const isActive = (sweep) => ["queued", "running"].includes(sweep.state);
  const createLink = (sweep) => createElement("a", { href: `#sweep=${encodeURIComponent(sweep.sweep_id)}` }, sweep.name);
  const createBar = (sweep) => createElement("progress", { value: sweep.committed_shots / sweep.requested_shots });
  const columns = [
    { title: "Sweep", getCell: createLink, isText: true },
    { title: "ID", getCell: (sweep) => sweep.sweep_id, isText: true },
    { title: "User", getCell: (sweep) => sweep.user, isText: true },
    { title: "Submitted", getCell: (sweep) => new Date(sweep.submitted_at * 1000).toLocaleString() },
    { title: "State", getCell: (sweep) => sweep.state },
    { title: "Configurations", getCell: (sweep) => describeCounts(Object.entries(sweep.state_counts)) },
    { title: "Committed shots", getCell: formatShots },
    { title: "", getCell: (sweep) => (isActive(sweep) ? createBar(sweep) : "") },
  ];
  drawTable("queue", columns, [...sweeps].sort((a, b) => isActive(b) - isActive(a)), "No sweeps.");
}

function drawUsers(users) {
  const totalSeconds = sumValues(users.map((user) => user.cpu_seconds));
  const getShare = (user) => (totalSeconds ? user.cpu_seconds / totalSeconds : 0);
  const columns = [
    { title: "User", getCell: (user) => user.user, isText: true },
    { title: "CPU seconds", getCell: (user) => formatNumber(user.cpu_seconds) },
    { title: "Share", getCell: (user) => `${(100 * getShare(user)).toFixed(1)}%` },
    { title: "Running batches", getCell: (user) => formatNumber(user.running_batches) },
    { title: "Queued configurations", getCell: (user) => formatNumber(user.queued_configurations) },
  ];
  drawTable("users", columns, users, "No user has work.");
}

function drawHosts({ hosts, processes }) {
  const processesByHost = groupValues(processes, (process) => process.host);
  const describeRole = (host, role) => {
    const members = (processesByHost.get(host.host) ?? []).filter((process) => process.role === role);
    const states = [...groupValues(members, (process) => process.state)];
    const className = members.every((process) => process.state === "running") ? "" : "alert";
    return createElement("span", { className }, describeCounts(states.map(([state, list]) => [state, list.length])));
  };
  const columns = [
    { title: "Host", getCell: (host) => host.host + (host.is_leader ? " (leader)" : ""), isText: true },
    { title: "State", getCell: (host) => host.state },
    ...ROLES.map((role) => ({ title: role, getCell: (host) => describeRole(host, role) })),
  ];
  drawTable("hosts", columns, hosts, "No hosts.");
}

async function refreshCluster() {
  const cluster = await fetchDocument("v1/cluster");
  drawUsers(cluster.users);
  drawHosts(cluster);
  if (!cluster.is_ready) throw new Error(cluster.reason);
  const active = await fetchDocument("v1/sweeps?active=true");
  const newest = await fetchDocument("v1/sweeps?limit=100");
  drawQueue([...new Map([...active.sweeps, ...newest.sweeps].map((sweep) => [sweep.sweep_id, sweep])).values()]);
}

/** Plotly takes seconds to load, and only a sweep's page needs it. */
function loadPlotly() {
  return new Promise((onload, reject) => {
    const onerror = () => reject(new Error("cannot load plotly.min.js"));
    document.head.append(createElement("script", { src: "dashboard/plotly.min.js", onload, onerror }));
  });
}

async function refreshSweep(sweepId) {
  if (!window.Plotly) await loadPlotly();
  const path = `v1/sweeps/${encodeURIComponent(sweepId)}`;
  if (shownSweep?.sweepId !== sweepId) {
    getElement("sweep").querySelectorAll(".plot").forEach((plot) => Plotly.purge(plot));
    const view = new SweepView(getElement("sweep"), (index) => fetchDocument(`${path}/configurations/${index}`));
    shownSweep = { sweepId, view, revision: null };
  }
  const sweep = shownSweep;
  const { revision, uncommitted_shots: decodedShots } = await fetchDocument(`${path}/progress`);
  sweep.view.showUncommittedShots(decodedShots);
  if (revision === sweep.revision) return;
  await sweep.view.show(await fetchDocument(`${path}/comparison`));
  sweep.revision = revision;
}

async function refreshPage() {
  const sweepId = getFragment().get("sweep");
  const shownId = !sessionStorage.getItem("token") ? "sign-in" : sweepId ? "sweep" : "cluster";
  for (const id of ["sign-in", "sweep", "cluster"]) getElement(id).hidden = id !== shownId;
  if (shownId === "sign-in") return;
  try {
    await (sweepId ? refreshSweep(sweepId) : refreshCluster());
    getElement("message").textContent = "";
  } catch (error) {
    getElement("message").textContent = `Not up to date: ${error.message}`;
  }
}

/** Moves a token from the address into the tab's storage, so that it stays out of the history. */
function storeFragmentToken() {
  const fragment = getFragment();
  if (!fragment.has("token")) return;
  sessionStorage.setItem("token", fragment.get("token"));
  fragment.delete("token");
  history.replaceState(null, "", `#${fragment}`);
}

/** Refreshes run one at a time, so that an older reply never replaces a newer one. */
async function refreshForever() {
  for (;;) {
    const interrupted = new Promise((resolve) => {
      window.onhashchange = resolve;
      getElement("sign-in").onsubmit = (event) => {
        event.preventDefault();
        sessionStorage.setItem("token", getElement("token").value.trim());
        resolve();
      };
    });
    storeFragmentToken();
    if (!document.hidden) await refreshPage();
    await Promise.race([interrupted, new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS))]);
  }
}

refreshForever();
