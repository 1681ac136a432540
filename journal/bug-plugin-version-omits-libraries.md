# A plug-in's version omitted its libraries, and the data files of a single module

**Found by** testers (models). A plug-in that wraps another distribution kept its version when that was upgraded. Under a real worker, the
former code ran on until its node restarted, and one configuration could mix both.

**Cause.** The digest covered one distribution, and listed data files only under a package's directory.

**Fix.** It also covers the name and version of each distribution that provides an import of the plug-in's named files. Hashing their files
had been rejected, since builds differ between machines, but their versions do not. Providers come from `RECORD` or `top_level.txt` beside the plug-in's
metadata or in site-packages, and never from `sys.path`, on which a node and its agent can disagree. Beside a single module, a file counts if a string is
exactly its relative path and the code writes no file. Matching words would take a growing `run.log` for an input, and an absolute path could be in `/proc`.

**Tests.** `test_a_change_under_a_worker_replaces_all_counts` on processes, `test_a_version_covers_an_imported_distribution` and
`test_a_version_covers_the_data_file_of_a_single_module`.

**Cost.** Machines with different versions of such a library no longer share a configuration. Each read of the version checks the times of all
distributions' metadata, if the plug-in imports such a library.

**Still open**, each with a test that is expected to fail. These fixes were considered and not built:

| Bug | Fix | Why not |
|---|---|---|
| The libraries' own dependencies are omitted | Follow `Requires-Dist` | Any difference in a package such as `certifi` would leave a worker without work. |
| A plug-in that rewrites an installed file never finishes | Omit a file that the code opens for writing, or use its hash in `RECORD` | A `train` function writes the weights that the decoder reads. Omitting them would turn a visible stall into mixed counts. |
| Saving the data file of an unused script restarts the shots | Take names only from named modules | A module that is loaded by a computed name would lose its data files. |
