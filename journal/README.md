# Journal

One file for each key design decision: the problem, every option that was tried with its numbers, and what failed. An entry describes
its own day, and may name modules that have since moved. [docs/](../docs) describes today's product. Add each new entry here.

## Timing and the engine

- [Exact timing](exact-timing.md)
- [The timeline kernel and the waiting errors](timeline-kernel.md)
- [The order of requests](request-order.md)
- [Ancillas start late](ancilla-timers.md)
- [An independent simulator for the timing rules](timing-simulator.md)
- [Switches and deadlines](switches.md)
- [The policy in plan files](policy-in-plan-files.md)
- [Clocks for fast and slow links together](clock-range.md)
- [Hops that take longer than the cutoff](short-cutoffs.md)
- [One timeline for several configurations](shared-timelines.md)
- [Dephasing during attempts](attempt-dephasing.md)
- [Raw pairs](raw-pairs.md)
- [Checking the engine and the plans](physics-checks.md)
- [An independent check of the last changes before 0.5.0](physics-check-0.5.0.md)
- [Frame programs as bit-level dataflow](frame-dataflow.md)
- [Sampling and applying noise on QPU nodes](frame-noise.md)
- [Frames as a local part and a correction part](frame-parts.md)
- [The per-shot link timeline](link-timeline.md). **Its blocks are superseded** by [exact-timing.md](exact-timing.md).
- [Scheduling pairs](scheduler.md). **Superseded** by [exact-timing.md](exact-timing.md).
- [Caps, tolerances and fallbacks of the compiler and the engine](simulation-limits.md)

## Circuits and exports

- [Parsing Stim text](circuit-parser.md)
- [What the importers keep, and how they read transpiled circuits](importers.md)
- [Generators for the codes that people study](generators.md)
- [Reversing every second round of any circuit](alternating-rounds.md)
- [Exporting the distributed circuit](export.md)
- [Building the error model natively](error-model.md)

## The planner

- [One objective for the planner](planner-objective.md)
- [One search for the planner](planner-search.md)
- [Noisy links, the race, and fewer pilots](planner-noisy-links.md)
- [Less scatter in the planner](planner-scatter.md)
- [Free slots, gate order and annealed cuts](planner-slots.md)
- [Hardware effects in the planner](planner-hardware.md)
- [Three ranges of fidelity, and rival searches](planner-ranges.md)
- [The time of a reference plan](planner-time.md)
- [Six cuts in the time of a compilation](compilation-time.md)
- [What a family's compilations share, and faster searches](family-compilation.md)
- [Refinement: one annealer at several levels](refinement.md)
- [One router for every strategy](router.md)
- [The plan file format](plan-files.md)
- [Judging the planner](planner-benchmarks.md)
- [A predicted error rate](prediction.md)
- [What a pair costs in accuracy](fault-paths.md). **Its objective is superseded** by [planner-objective.md](planner-objective.md).
- [Mean loads within `max_imbalance`](planner-loads.md)
- [The planner's caps, tolerances and fallbacks](planner-caps.md)

## Decoders and estimates

- [The matcher's algorithm](matcher-algorithm.md)
- [Building the matcher's tables, and a new profile](matcher-tables.md)
- [Tuning the matcher](matcher-tuning.md)
- [An auction and explicit vectors in the matcher](matcher-auction.md)
- [The matcher on AVX2](matcher-avx2.md)
- [The matcher's worst case](matcher-worst-case.md)
- [From packed records to defect lists](readout.md)
- [Correlated matching at distance 31](correlated-matching.md)
- [Heralds, redundant detectors and the model of correlated matching](heralds-and-redundancy.md)
- [Erased pairs, late pairs and failing QPUs](hardware-heralds.md)
- [Heralds for the libraries' decoders](library-heralds.md)
- [Decoding hypergraphs](hypergraph-decoding.md)
- [The error floor of bp-ensemble](error-floor.md)
- [Settings for BP+OSD](decoder-choice.md)
- [The batch size of a slow decoder](decoder-cost.md)
- [A machine copies its plug-ins when it starts](plugin-copies.md)
- [Estimating rates below the sampling floor](estimator-splitting.md)
- [Failure modes that raised noise hides](estimator-hidden-modes.md)
- [The CPU time of an estimate](estimator-cost.md)
- [The caps, tolerances and fallbacks of the decoders](decoder-limits.md)
- [The estimator's caps, tolerances and fallbacks](estimator-thresholds.md)

## Nodes and workers

- [Cutting a batch across nodes](batch-slicing.md)
- [Idle cores in a sweep on one machine](batches-in-flight.md)
- [Many nodes on one machine](many-nodes.md)
- [The nodes' transport and memory](node-transport.md)
- [What a shot costs outside the matcher and the timeline](shot-overheads.md)
- [Finding stragglers](stragglers.md)
- [Compile subprocesses and process supervision](subprocesses.md)
- [Preparing a configuration on each machine](program-preparation.md)
- [A host that rebuilds different programs](program-transfer.md). **Partly superseded** by [program-preparation.md](program-preparation.md).
- [From a submission to its first shot](first-shot-latency.md)
- [Workers](workers.md)
- [Read-only homes, missing homes and Slurm steps](compute-node-environments.md)

## Scheduling and audits

- [Sharing the cluster between users](fair-share-scheduling.md)
- [Scheduling that does not grow with the backlog](backlog-scheduling.md)
- [Forecasts, priorities and downloads](forecasts.md). Its priors are **superseded** by [forecast-priors.md](forecast-priors.md).
- [Forecasts that were 8 to 1,000 times off](forecast-priors.md)
- [Finishing a backlog's families one after another](serial-families.md)
- [A backlog on 40 real workers](real-backlog.md)
- [Leases for shared timelines, long units and workers](leases.md). **Partly superseded** by [leases-at-scale.md](leases-at-scale.md).
- [Leases for 1,000 workers of 8 cores](leases-at-scale.md)
- [What blocks an agent's event loop](agent-event-loop.md)
- [How requests share an agent](request-scheduling.md)
- [Preemption for first results](preemption.md). Its budget is **superseded** by [bounded-bypasses.md](bounded-bypasses.md).
- [Charging what bypasses a share](bounded-bypasses.md)
- [Audits before the commit](final-results-audits.md). **Partly superseded** by [audit-cost.md](audit-cost.md).
- [The cost of audits](audit-cost.md)
- [Held shots and the cost of audits on a backlog](held-shots.md)
- [One sweep on many workers](one-sweep-on-many-workers.md)
- [The last audits of a sweep, and slow auditors](last-audits.md)
- [Repeating an excluded worker's results](audit-repetition.md)
- [The commit pause after a host fails](worker-failover.md)
- [Running identical work once](reuse.md)
- [Audits of hosts](host-audits.md)
- [Audits of outliers](outlier-audits.md)

## The ledger and replication

- [Replication and storage of the ledger](ledger-replication.md)
- [Epochs: etcd's disk is never reused](ledger-epochs.md)
- [The replication protocol as a state machine](replication-state-machine.md)
- [What the ledger assumes about etcd and SQLite](dependency-audit.md)
- [A ledger whose results are final](final-results-ledger.md)
- [A ledger whose work grows with leases](ledger-by-leases.md)
- [Deleting sweeps](deletion.md)
- [A year of history: starts and catch-up](long-history.md)
- [Three hosts and 1,000 workers](control-plane.md). **Partly superseded** by [ledger-by-leases.md](ledger-by-leases.md).
- [Changes that take effect at most once](at-most-once.md)
- [One budget for an agent's caches](agent-memory.md)
- [Suspected stalls and unbounded growth](stalls-and-memory-growth.md)
- [Member identities, and histories that meet](member-identity-and-histories.md)
- [Keeping a full disk recoverable](full-disks.md)

## Operations

- [Declared hosts, and join files for one host](declared-hosts.md)
- [A restore makes a new cluster](restore-makes-a-new-cluster.md)
- [Refusing a removed host](revocation.md)
- [Hosts that cannot start, and clusters that several commands share](host-failures.md)
- [File locks on network file systems](file-locks.md)
- [The queue across an upgrade](upgrades.md). **Partly superseded** by [final-results-ledger.md](final-results-ledger.md).
- [A host that is rolled back to when it was alone](forks.md). **Superseded** by [declared-hosts.md](declared-hosts.md).
- [A restore that keeps client files](restore.md). **Superseded** by [restore-makes-a-new-cluster.md](restore-makes-a-new-cluster.md).

## Interfaces and analysis

- [What users see of final results](final-results-interface.md)
- [Client failover and repeated submissions](client-failover.md)
- [One user's requests and connections](request-admission.md)
- [The start-up time of commands](command-start-up.md)
- [Installation and users' files](installation-and-input.md)
- [Results, the comparison and the report](results-and-report.md)
- [Declared bases and series](declared-bases-and-series.md)
- [Which results belong together](result-identity.md). **Partly superseded** by [declared-bases-and-series.md](declared-bases-and-series.md).
- [What a ranking may claim](ranking.md)
- [Fits](fits.md)
- [Predictions never overrule measurements](predictions-and-measurements.md)
- [Solving for a hardware requirement](solve.md)
- [One sign-in for all tabs of the dashboard](dashboard-tabs.md)
- [Rates per second, and saturated rates](rates-per-second.md)
- [One schema for results, and one for plan summaries](typed-results.md)

## Tests and layout

- [What belongs in the manual](manual.md)
- [A first use of the rewritten manual and the dashboard](newcomer-0.5.0.md)
- [Package layout, and writing each mechanism once](package-layout.md)
- [Checking the promises from outside](fault-harness.md)
- [The promises of 0.5.0 under 1,378 faults](promise-check-0.5.0.md)
- [Checking the fault tests and the control plane of 0.5.0](control-check-0.5.0.md)
- [Fault testing of workers and shared timelines](worker-fault-testing.md)
- [Planted defects](planted-defects.md)
- [The size of the fault workload's estimate](fault-workload-estimate-size.md)
- [Expected failures are strict and name their exception](strict-expected-failures.md)
- [Audit of 0.2.0](audit.md)
- [Checks of release 0.5.0](release-0.5.0.md)

## Measurements

- [The runs behind the figures of 0.5.0](figures-0.5.0.md)
- [Figures from the manual, before its rewrite for 0.5.0](manual-figures.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [A backlog and faults on 200 real workers](real-workers-with-faults.md)
- [Workers on real machines](real-machines.md)
- [The main job at 524daa7 and d4f90d5](main-job.md)
- [Checking the main job's rates](rate-check.md)
- [Forty users on one machine](load.md)
- [Scaling to 128 hosts](scaling.md). **Partly superseded**: workers replaced the relays, see [leases-at-scale.md](leases-at-scale.md).
- [The unreleased speed work](unreleased-speed-work.md)
- [What the fixes of 0.4.0 cost](cost-of-0.4.md)
- [Decoder measurements](decoder-measurements.md)
- [Ledger measurements before 0.2.0](ledger-measurements.md)
- [Measurements of versions 0.3 and 0.4](measurements-0.3.md)
- [Measurements of version 0.2](measurements-0.2.md)
- [Measurements of version 0.1](measurements-0.1.md)
- [The baseline commit](baseline.md)

## Bugs

Each bug has a file with its cause and its fix. Where a redesign has since deleted the mechanism, the entry is history.

| Directory | Mechanisms that are superseded |
|---|---|
| [bugs/analysis](bugs/analysis) | Guessed bases and series, by [declared-bases-and-series.md](declared-bases-and-series.md) |
| [bugs/audits](bugs/audits) | Refutation and replacement of committed counts, by [final-results-ledger.md](final-results-ledger.md) |
| [bugs/circuits](bugs/circuits) |  |
| [bugs/decoders](bugs/decoders) | Plug-ins that change under a running machine, by [plugin-copies.md](plugin-copies.md) |
| [bugs/estimates](bugs/estimates) |  |
| [bugs/interfaces](bugs/interfaces) |  |
| [bugs/ledger](bugs/ledger) |  |
| [bugs/operations](bugs/operations) | The one-voter phase, by [declared-hosts.md](declared-hosts.md) |
| [bugs/planning](bugs/planning) |  |
| [bugs/restores](bugs/restores) | Retired hosts and revocations outside the ledger, by [restore-makes-a-new-cluster.md](restore-makes-a-new-cluster.md) |
| [bugs/scheduling](bugs/scheduling) |  |
| [bugs/tests](bugs/tests) |  |
| [bugs/timing](bugs/timing) | Blocks and their thresholds, by [exact-timing.md](exact-timing.md) |
