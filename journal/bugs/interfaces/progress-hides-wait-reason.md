# `qpunet run` waited without a message

**Found by** a tester (a model), who saved a file in a plug-in's package during a run. The cluster asked for a restart in `reason`, but the
command's last line stayed "1 queued (compiling)".

**Cause.** The display was updated only after a commit, and showed a reason only for a queued sweep.

**Fix.** It gets every reply, shows the reason of a running configuration too, and logs no line twice in a row. The command still waits until
the user interrupts and repeats it.

**Test.** `tests/analysis/test_progress.py`.
