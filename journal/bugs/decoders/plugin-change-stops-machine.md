# Any change of a plug-in's files stopped it until a restart

**Found by** two testers (models). `qpunet run` waited without limit after `plot.py` was saved in its plug-in's package. Reinstalling the
identical wheel stopped a host. After an upgrade, one host that had not restarted kept configurations waiting beside a new worker.

**Cause.** An executor stated its versions once, and could not know what its nodes had imported. So it remembered any other version for good.

| Option | Verdict |
|---|---|
| Resume once the disk has the stated version again | Unsafe alone: a node may have imported other code meanwhile. An upgrade would still stop the host. |
| Hash the modules that a process has imported | Not built. It misses lazy imports and scripts in subprocesses, and agents would have to import plug-ins. |
| Machines follow the disk | Chosen. No machine stays stale, so the scheduler's case for stale workers is gone. |

**Fix.**

- A lease records the version and the files' change times at its start. If they differ later, its result is dropped and its failure is transient.
- A node whose imported decoder has other files restarts before its next task with it.
- An executor polls the versions, and opens a new session once two reads agree on new ones. An uninstalled decoder makes no plan obsolete.
- The digest omits files that the entry point cannot reach. Where that is not certain, it covers the whole package as before.
  It now also covers the entry point's target, whose change had kept the version.

**Tests.** `tests/worker/test_changed_decoders.py` on processes, and `tests/spec/test_imported_decoder_versions.py`.

**Cost.** A node reads the plug-in's files for each task, and an executor every 3 s. A new session drops the machine's unfinished batches of all
users. Every plug-in has a new version once. A real edit restarts unfinished configurations after about 36 s. A plug-in that rewrites its own
source whenever it is imported commits nothing.

**Follow-up.** Another tester (a model) found three faults of this fix. After `pip install -e` from another checkout, a host ran the former code under
the new version, since Python reads `.pth` files only at its start. Such a plug-in now counts as uninstalled until a restart:
`test_a_new_editable_installation_does_not_name_the_former_code`. And a new `results.csv` widened the digest to the whole package, which now only
a binary module does. A plug-in that called `chmod` on its script also restarted nodes without end, so the times are now those of
modification: `test_a_change_of_permissions_needs_no_new_process`. A rollback that restores those times is therefore not detected.

**Still open.** An edit of a second top-level module keeps the version: `test_a_version_covers_a_second_top_level_module`.
