"""Runs batches on nodes: node pools, attempts and stragglers.

When batches of one index and one `timeline_digest` start together, link nodes compute their
timelines once and draw each configuration's own errors on them. Each configuration has its own QPU
and decoder tasks, so it finishes, fails or is cancelled by itself, and each pays an equal part of
the shared CPU time. A batch that has raised an error retries alone, so that further errors count
only against their cause.

Users share each node's time equally, in steps of about 50 ms. Nodes report the CPU time of a batch
while it runs. Very slow decoders together leave an eighth of the decoder nodes to other
configurations. An unmeasured decoder uses that eighth only while the rest is blocked, and loses it
if one of its steps takes over 2 s.

A node always reads what arrives, so full buffers cannot cause a deadlock. Memory is bounded instead
by the number of running batches. Together they get a quarter of the machine's memory, but each host
may always run one. Each may allocate `--memory-limit-mib` on a node, whatever else that node holds.
A group with one timeline may be larger than that, because link errors take about 1% of a batch's
memory. Its links then run together, and the QPUs of each further batch start when an earlier batch
of the group ends.

A host's batch that would exceed `--memory-limit-mib` spreads its QPUs over as few machines as fit,
and reserves memory on each. While a machine that it needs is down or drained, it holds no cores,
and its `reason` says so. Its configuration fails if for 30 s too few machines are large enough, or
if its records and one QPU alone exceed the limit. Lower `batch_size` in that case.

An *attempt* is one try at a batch. After a failure, a new attempt starts without the suspect node.
It samples the whole batch again, but decodes only the shots that have not been counted.

- A node dies: Retry at once. The node restarts within 0.5 s.
- A node neither answers nor uses CPU time for 1.4 s (2.4 s if remote): It is `stalled` until it
  answers.
- A node is throttled 4 times more than its peers, or waits 8 times more for a core: It is `slow`
  until it passes a timed test.
- No node works on an attempt for 3 s: Retry with a doubled timeout.
- One step takes over 2 s: Other configurations move to other nodes.
- A batch's nodes are killed 40 times without progress: The batch runs later or on another machine.
- A file of the compiled programs is damaged or missing: The batch is discarded, and the programs
  are rebuilt. Their checksums are verified before each batch, estimate run or replay is reported.
- A batch raises, crashes its node or exceeds the memory limit 3 times: The configuration fails with
  the reason.

`python -m benchmarks.throughput.stragglers` measures the cost of a paused or slow node.
"""
