"""A host's Prometheus metrics."""

import time
from collections import Counter
from collections.abc import Iterator

from prometheus_client import CollectorRegistry, Histogram, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from qpunet.host.agent import Agent


class Metrics(Collector):
    """Times requests, and reads everything else from the agent at each scrape."""

    def __init__(self, agent: Agent) -> None:
        self._agent = agent
        self.queued_cpu_seconds = 0.0
        self.registry = CollectorRegistry()
        self.registry.register(self)
        ProcessCollector(registry=self.registry)
        self.request_seconds = Histogram(
            "qpunet_http_request_seconds",
            "Time until the reply starts.",
            ["route", "status"],
            registry=self.registry,
        )

    def collect(self) -> Iterator[Metric]:
        host, status = self._agent.host, self._agent.get_status()
        for name, description, value in [
            ("ready", "Whether this host can serve and run sweeps.", status.issue is None),
            ("leader", "Whether this host leads.", host.is_leader),
            ("ledger_index", "The last applied ledger index.", host.state.position.index),
            ("hosts", "Members of the cluster.", len(host.state.members)),
            ("leases", "Leases that this host holds.", status.lease_count),
            ("queued_cpu_seconds", "Estimated, in the whole cluster.", self.queued_cpu_seconds),
            ("worker_cores", "Of this host's workers.", sum(w.cores for w in status.workers)),
        ]:
            yield GaugeMetricFamily(f"qpunet_{name}", description, value)
        shot_count = host.state.sweeps.committed_shots + (
            host.state.counters.get("deleted_shots") or 0
        )
        yield CounterMetricFamily("qpunet_committed_shots", "In the whole cluster.", shot_count)
        configurations = GaugeMetricFamily(
            "qpunet_configurations", "In the whole cluster.", labels=["state"]
        )
        for state, count in host.state.sweeps.state_counts.items():
            configurations.add_metric([state], count)
        yield configurations
        processes = GaugeMetricFamily("qpunet_processes", "On this host.", labels=["role", "state"])
        for labels, count in Counter((p.role, p.state) for p in status.processes).items():
            processes.add_metric(labels, count)
        yield processes
        workers = GaugeMetricFamily("qpunet_workers", "Connected to this host.", labels=["state"])
        busy_count = sum(worker.lease_count > 0 for worker in status.workers)
        workers.add_metric(["busy"], busy_count)
        workers.add_metric(["idle"], len(status.workers) - busy_count)
        yield workers
        expiries = GaugeMetricFamily(
            "qpunet_worker_file_expiry_seconds", "Until a valid worker file expires.", labels=["id"]
        )
        for file in host.state.worker_credentials.rows.values():
            if file.get_state(now := time.time()) == "valid":
                expiries.add_metric([file.id], file.expires_at - now)
        yield expiries
        events = CounterMetricFamily("qpunet_worker_events", "At this host.", labels=["event"])
        for event, count in self._agent.workers.event_counts.items():
            events.add_metric([event], count)
        yield events
        sent_bytes = CounterMetricFamily(
            "qpunet_control_sent_bytes", "From this agent to other agents.", labels=["method"]
        )
        for method, byte_count in host.sent_bytes.items():
            sent_bytes.add_metric([method], byte_count)
        yield sent_bytes
