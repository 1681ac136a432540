# A plug-in's version omits its libraries, and the data files of a single module

**Found by** testers (models). A plug-in that wraps another distribution keeps its version when that is upgraded. Under a real worker, the
former code runs on until its node restarts, and one configuration can mix both.

**Cause.** The digest covers one distribution, and lists data files only under a package's directory.

**A failed attempt.** Commit 4342649 added the name and version of each directly imported distribution, and files that a single module names.
A new tester (a model) found three regressions, so it was undone:

- A worker with another patch release of any library had a decoder that no host had, and so audited itself. A faulty one completed with 4,096 errors where the true count is 0.
- With that difference, each repeated `submit` started another sweep.
- A lock file beside a single module changed the version in every batch, so the configuration never finished.

It also missed editable libraries. Differing patch releases are ordinary, and an upgrade during a sweep is not, so the old bug is the smaller one.
A fix needs two versions: one for audits and one for mixing.

| Other open bugs | Fix that was considered | Why it was not built |
|---|---|---|
| A plug-in that rewrites an installed file never finishes | Omit a file that the code opens for writing | A `train` function writes the weights that the decoder reads. |
| Saving the data file of an unused script restarts the shots | Take names only from named modules | A module that is loaded by a computed name would lose its data files. |

[Copies](../../plugin-copies.md) later fixed all of these, and replaced the expected failures.
