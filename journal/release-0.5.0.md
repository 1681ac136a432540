# Checks of release 0.5.0

The tester was a model that wrote none of the code under test. The 32-core machine had a load of 60 to 100 throughout.

## Upgrades from the four releases

Each release was installed from git, and created three hosts with `cluster init` and `join`. Each cluster had users, a revoked user, and
completed, refused, cancelled and half-run work. From 0.2 it had a plan file and an estimate, and from 0.3 two workers that did all the sampling.
The upgrade followed the changelog, to commit 7d019449.

| From | Stop | Besides the half-run sweep |
|---|---|---|
| 0.1 | `cluster down` | Queued configurations |
| 0.2 | SIGKILL | Queued configurations |
| 0.3 | `cluster down` | Queued configurations |
| 0.4 | `cluster down` | 19 open audits. Two passed after the first host had stopped, so that host lagged by 9 records. |
| 0.4 | SIGKILL | 19 open audits |

In each case every host returned every stored value of the ended sweeps. The one exception is documented: a sweep that 0.4's workers ran
and that was cancelled becomes disputed. No count fell. The successors had the errors and digests of a fresh cluster. Client and worker files kept
working, a host joined with the former `join.json` as its authority, and the release's backup was restored. Given an upgraded directory, 0.1, 0.3 and 0.4 refused it and did no harm.

These also worked: a single host from 0.4's `init`, a cluster from `restore --keep-authority`, and a start with one host still on 0.4, which only waits.
The tutorials and Python examples of all four releases ran on this one, in the output directories that those releases had written. `solve` ran only for 0.4's tutorial.
A comparison of all options and public signatures found only the removals that the changelog lists, and a default that 0.4 had changed without an entry.

**Wrong guesses.** The first two runs had no open audit, and the first no half-run sweep, because the work ended before the stop. Only assertions of
those preconditions showed it. Suspending the hosts' compile subprocesses keeps audits open.

## Regression scripts

Earlier testers left a script for each bug of 0.3 and 0.4. They ran at 9e98a062.

| Scripts | Pass unchanged | Pass adapted | Fail |
|---|---|---|---|
| 138 of 0.3 | 118 | 20 | 0 |
| 17 of 0.4 | 16 | 1 | 0 |

| Adaptation | Scripts |
|---|---|
| `init` declares its hosts, and `leave` keeps two voters | 10 |
| A restore disables tokens and has no `--keep-authority`, so the script enables them and updates the client file | 5 |
| Workers send `BatchPacked`, which the proxy now unpacks, corrupts and packs | 4 |
| A plug-in is copied, so its marker file has an absolute path | 1 |
| A timeout of 7,000 s instead of 900 s, and 4 cores. 4 of 96 intervals missed, and up to 9 may. | 1 |

- Two of the proxy's scripts passed unchanged, but no longer changed or withheld any batch. They count as adapted.
- One verdict is narrower. A restore no longer retires former hosts, so that script only requires that they never serve an updated client file.
- Five scripts with time limits failed, and one was inconclusive, while they were starved of CPU time. Each passed one repetition at normal priority, at 7d019449.
  Another one failed because its port was in use, and passed on a free one.
- At 1b1068fe, the 41 scripts of physics, statistics and operations ran again. 40 passed. In the other, a drained host used 0.38 CPU seconds against a limit
  of 0.3 at the lowest priority, and 0.00 at normal priority.
- One script passed although it printed an election in every run: see [that bug](bugs/scheduling/large-configurations-cause-election.md).

## Installation

The README's study ran outside the checkout from a wheel and from a local git URL, each on Python 3.11 and 3.14. One of these upgraded an installed 0.4.0.
`make run` worked in a checkout that had been built at 0.4.0.

The declared lower bounds had never been installed. With `--resolution lowest-direct`, every `--help` failed on Typer 0.15, the planner on NumPy 2.0.0, and
21 of 838 tests on other libraries. The bounds of NumPy and of seven libraries of the service are now higher, and those 21 tests pass at them.
Pinning everything to the lock file would be simpler, but would force pandas 3 on users' own environments. The other tests have not run at the lowest versions.

## Stored data

`tests/stored_data/release-0.5.tar.xz` adds priorities, tags, a deletion, worker files, a worker's audited batches, the hardware keys, and files in
this release's formats. A host now trims its log before the script ends, so the script polls the log to give the stopped host every record.
