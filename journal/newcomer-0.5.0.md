# A first use of the rewritten manual and the dashboard

The tester is a model that had not seen the code. It followed the manual from a fresh clone, on 4 shared cores of a machine with a load average of 70.
It read source only afterwards, to check statements before it changed them.

## What was run

| Part | Steps |
|---|---|
| Researcher | `make run`, the README's study, the whole tutorial, the Python API page, trapped ions, four decoders with a plug-in, `merge`, `samples` |
| Administrator | `cluster up`, `init` and `join` with TLS, accounts, a worker and its file, a fourth host, `drain`, `leave`, backup, restore, `update-file`, `rerun`, `download`, `delete` |
| Not run | `make test`, Slurm, systemd, NFS, an upgrade, and `recover` on a cluster that needs it. All hosts ran on one machine. |

`make run` took 119 s with cached kernels. The tutorial took about 16 minutes, mostly in `estimate` and `solve`.

## What stopped the tester

| Page | Problem | Change |
|---|---|---|
| HTTP API, monitoring, dashboard | Against a cluster from `init`, `curl` exits with 60 and Chromium shows `ERR_CERT_AUTHORITY_INVALID`. No page said which certificate to trust. | The three sections name it. |
| Operations | "Later starts use `cluster up`", typed on one machine after another, blocks on the first for 2 minutes and exits with 1. The host keeps running. | The page says to start all together, and recovery gives the timeout. |
| Tutorial | Step 1 ranks the strips first (8.8e-6 predicted, against 6.4e-5), and step 2 keeps the default cut without a reason. In the Z basis the strips have 1.05e-3, against 4.5e-5. | Step 2 gives that reason. |
| Decoders | The example that "compares them exactly" set no `batch_size`. An added plug-in got other shots, as `outcome_digest` showed. | The example sets it. |
| Recovery | `host-I/` exists only in a cluster from `up`. The first host of `init` was named `host-127-0-0-1-23601`. | The page uses `DIR/NAME`, and the example passes `--name`. |
| Concepts | *Seam*, *fault* and etcd were used without a definition. | Added. |

## The dashboard

No defect was found, and no script raised an error.

- In Chromium and Firefox: wrong and padded tokens, every filter, names and tags with markup, URL characters, other scripts and 190 characters,
  invalid priorities, forecasts after a new priority, cancellation, deletion with a second tab open, three kinds of download, signing out, and a window of 390 pixels.
- In Chromium only: paused and killed hosts, a lost quorum, 260 queued sweeps and a window of 800 pixels.
- In Firefox only: the button that moves to another host, and a token that is revoked while its page is open.

One wrong guess: the token seemed to stay in Firefox's address after a move to another host. That was the driver's stale `page.url`, and `location.href` had no token.

## The earlier manual

Twelve pages were compared with commit 2994ad41: operations, workers, solve, cli, analysis, estimates, http-api, decoders and planner whole, and the deletions from circuits, results and recovery.
Most of the removed detail that was looked up is in docstrings, `--help` or the changelog. Three facts that a user needs were in no page, and are back:
`plan --distance`, the 256 values that `solve` scans of an integer key, and the loss of what a plug-in writes into its own files.
The comparison with published seam circuits is now only in [decoder-measurements.md](decoder-measurements.md).

## Left as it is

- On a busy machine, a normal start can print `Waiting for host-0: ... [Errno 111] Connection refused`, and then succeeds.
- `user add --output` and `worker-file --output` replace an existing file without a question. The token that was in it stays valid until it is revoked.
- A table that is wider than the window wraps each row onto two lines. The tutorial's threshold report does that at 1,400 pixels, and is hard to read.
- In piped output, one long name or tag list widens every row of `qpunet list`.
