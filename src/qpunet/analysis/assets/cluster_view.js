// The dashboard's tables of users' shares and storage, hosts, workers, and processes that died or restarted.
"use strict";

const ROLES = ["etcd", "qpu", "link", "decoder"];
const MIN_SHOWN_SHARE = 0.0005;
const EXPIRY_WARNING_S = 7 * 86400;

function createShareTable(users) {
  const hasWork = (user) => user.running_batches || user.queued_configurations;
  const totalSeconds = sumValues(users.map((user) => user.recent_cpu_seconds));
  // A user between two turns has neither a running batch nor a queued configuration.
  const busy = users.some(hasWork) ? users.filter((user) => hasWork(user) || user.recent_cpu_seconds > MIN_SHOWN_SHARE * totalSeconds) : [];
  const columns = [
    ["User", (user) => user.user, "name"],
    ["Share", (user) => `${((100 * user.recent_cpu_seconds) / (totalSeconds || 1)).toFixed(1)}%`],
    ["CPU seconds", (user) => formatNumber(user.recent_cpu_seconds)],
    ["Running batches", (user) => formatNumber(user.running_batches)],
    ["Queued", (user) => formatNumber(user.queued_configurations)],
  ];
  const legend = createBlock("muted", "CPU seconds decay with a time constant of one minute.");
  return busy.length ? [createTable(columns, busy), legend] : createBlock("muted", "No user has work.");
}

function createStorageTable(users) {
  const owners = users.filter((user) => user.stored_sweep_count).sort((a, b) => b.stored_bytes - a.stored_bytes);
  const columns = [
    ["User", ({ user }) => createElement("a", { href: `#${new URLSearchParams({ user })}` }, user), "name"],
    ["Sweeps", (user) => formatNumber(user.stored_sweep_count)],
    ["Size on each host", (user) => formatBytes(user.stored_bytes)],
  ];
  return owners.length ? createTable(columns, owners) : createBlock("muted", "No sweep is stored.");
}

function createWorkerFileCard(files) {
  const describeExpiry = ({ expires_at: expiresAt }) => {
    const seconds = expiresAt - Date.now() / 1000;
    const text = `${seconds > 0 ? `in ${formatTime(Math.ceil(seconds), WAIT_UNITS, 2)}` : "expired"} (${formatDate(expiresAt)})`;
    return createElement("span", { className: seconds < EXPIRY_WARNING_S ? "alert" : "" }, text);
  };
  const columns = [
    ["ID", (file) => file.id, "name"],
    ["Workers", (file) => formatNumber(file.worker_count)],
    ["Expiry", describeExpiry, "text"],
  ];
  return files.length > 0 && createCard("worker-files", "Worker files", createTable(columns, files));
}

function createHostTable({ hosts, processes }) {
  const processesByHost = Map.groupBy(processes, (process) => process.host);
  const markUnhealthy = (items, text) =>
    text && createElement("span", { className: items.every((item) => item.state === "running") ? "" : "alert" }, text);
  const describeRole = (host, role) => {
    const members = (processesByHost.get(host.host) ?? []).filter((process) => process.role === role);
    return markUnhealthy(members, describeStates(members));
  };
  const columns = [
    ["Host", (host) => host.host + (host.is_leader ? " (leader)" : ""), "name"],
    ["State", (host) => markUnhealthy([host], [host.state, host.reason].filter(Boolean).join(": ")), "name"],
    ...ROLES.map((role) => [role, (host) => describeRole(host, role)]),
    ["Workers", (host) => formatNumber(host.worker_count || null)],
  ];
  return createTable(columns, hosts);
}

function createWorkerCard(groups) {
  const columns = [
    ["Workers", (group) => formatNumber(group.worker_count)],
    ["Busy", (group) => formatNumber(group.busy_count)],
    ["Cores each", (group) => formatNumber(group.cores)],
    ["Memory limit", (group) => formatBytes(group.memory_limit_bytes)],
    ["Optional decoders", (group) => group.decoders.join(", ") || MISSING],
  ];
  const workerCount = formatNumber(sumValues(groups.map((group) => group.worker_count)));
  const coreCount = formatNumber(sumValues(groups.map((group) => group.worker_count * group.cores)));
  return groups.length
    ? createCard("workers", `Workers: ${workerCount}, cores: ${coreCount}`, createTable(columns, groups))
    : createCard("workers", "Workers", createBlock("muted", "No worker is connected."));
}

function createEventTable(events) {
  const columns = [
    ["Process", (event) => event.process, "name"],
    ["Event", (event) => createElement("span", { className: event.kind === "died" ? "alert" : "" }, event.kind)],
    ["Process ID", (event) => event.pid],
    ["Time", (event) => formatDate(event.time)],
  ];
  return events.length ? createTable(columns, events) : createBlock("muted", "No process has died.");
}

function createClusterView({ cluster, queue, history }) {
  const summaries = [queue, history].flatMap((list) => list?.summaries ?? []);
  return [
    createSweepFilters({ user: [...cluster.users, ...summaries].map(({ user }) => user), tag: summaries.flatMap(({ tags }) => tags) }),
    createSweepList("queue", queue),
    createBlock(
      "grid",
      createCard("users", "Recent CPU shares", createShareTable(cluster.users)),
      createCard("hosts", "Node health", createHostTable(cluster)),
      createCard("storage", "Storage by user", createStorageTable(cluster.users)),
      createWorkerCard(cluster.worker_groups),
      createWorkerFileCard(cluster.worker_files),
    ),
    createSweepList("history", history),
    createCard("events", "Deaths and restarts", createEventTable(cluster.events)),
  ];
}
