# Output paths lost what they held

**Found by** a tester (a model). `samples --out /dev/stdout >> all.01` left 1,000 of 3,000 shots. A review of every overwrite
found more: a full disk left a new `results.json` beside an old report; `--write-partition` truncated its file first, and was
validated after `--write-plan` had written; a replaced file lost its mode; and `estimate DIR` overwrote the results of a later
`run`.

**Cause.** The link to the redirected file was resolved, and the file renamed over. Files that belong together were replaced one
by one.

**Fix.** A descriptor's path is written through a duplicate of the descriptor. A directory's files are all synced before the first
rename. `estimate` takes the directory's lock, and checks the sweep's ID.

**Test.** `tests/cli/test_output_files.py`, and `tests/cli/test_sweep_commands.py`:
`test_estimate_leaves_the_results_of_a_later_run`.

**Cost.** The old and the new files need disk space at once. SIGKILL can leave a hidden `.partial` file, or fall between the
renames; the same command then rewrites all files.
