# A machine copies its plug-ins when it starts

**Problem.** Release 0.4 followed the disk. It parsed a plug-in's source to guess which files were inputs, hashed those before each result, and restarted nodes
and sessions after a change. Six expected failures and a tester (a model) showed what the guess missed. A data file beside a single module or an upgraded
library mixed two versions in one configuration. A plug-in that rewrote an installed file never finished. Each [earlier fix](bugs/decoders/plugin-version-omits-libraries.md) traded one of these for the other,
because a file's name does not say whether it is an input.

**Decision.** The watchdog or the worker copies each plug-in before it starts any process, hashes the copy once, and passes the result down in an
environment variable. Nothing needs to tell inputs from outputs: writes go to the copy after it was hashed. The source scanner, the polling, the check of each result and the nodes' restarts are gone.

None of the rejected options below was built or measured.

| Question | Chosen | Rejected |
|---|---|---|
| Who copies on a host | The watchdog | Each agent. The hosts of a machine share their nodes, and an agent restarts by itself after a crash. |
| An editable project | Its modules and packages | The whole project. Results, `slurm-*.out` and data sets would give each worker its own version. Symbolic links to the rest would mix versions again. |
| Pure and editable dependencies | Copied too | Only their versions. `pip install -U` upgrades them with the plug-in, and an editable one keeps its number. |
| Native dependencies and extras | Their version is compared before and after each load | Copying. PyTorch has gigabytes, and conda's libraries link by paths that leave `site-packages`. Hard links need one file system, and pass on writes. Importing them in the fork server misses lazy imports. |
| Depth of the dependencies | Up to qpunet's own | All. sinter brings Matplotlib and its dependencies, whose patch releases would split a fleet. Admission already compares NumPy, SciPy and Stim. |
| How a process finds the copy | An import hook and `sys.path`, at the first load | `PYTHONPATH` for the whole machine. Some build tools put their editable hooks before it, and agents would import from the copy too. |
| A worker with another version than the hosts | It runs what it has planned | Refusing it, as for an extra. One edit on a shared file system would stop all new workers. Ignoring its plug-in would let a host without cores [block the work](bugs/decoders/plugin-change-stops-machine.md). |

An editable installation that the listing does not understand would silently run from its source. So a load fails unless the entry point's module came from the copy.

**The trait.** A nondeterministic plug-in uses another entry point group. A class attribute would need an import in the agent, and the packaging
specification discourages an entry point's `[extras]`.

**Tests.** `tests/spec/test_plugin_copies.py`, and `tests/worker/test_changed_decoders.py` on real processes.

**Cost.** An edit needs a restart, and so does an upgrade of an extra. Every plug-in has a new version once. Numba's cache of a plug-in is rebuilt at each start.
A relative path that leaves the package no longer finds its file, as in a wheel. An undeclared library and a file at an absolute path stay outside the version.
A worker whose plug-in has a version that no host has is audited like one whose plug-in no host has.
