# One count mixed two versions of a plug-in's table

**Found by** a tester, which is a model. A plug-in read a table at an absolute path. The file changed and a node restarted, and the result had 50,688 errors in
51,200 shots, where the two tables give none and all.

**Cause.** A version covers the copied package and the declared libraries, and nothing else.

**Options.**

| Option | Why not |
|---|---|
| Decode fixed shots at each load, and compare with the plan's | A retrained table changes well under 1% of the predictions, which 32 or 64 shots miss. Every node of a slow decoder would pay for them. |
| Let each machine remember the files | A restart or a new worker forgets them. |

Neither was built.

**Fix.** The compilation loads the plug-in once under an audit hook, and stores in the decoder model the digests of the outside files and modules that it read, and the
versions of the libraries that it imported. Each load checks them, and each call checks the files' metadata. A machine that differs reports another model,
so the configuration moves, or is superseded after 30 s. A node that may still hold a former module ends itself.

**Cost.** One more load of the plug-in for each compilation, and one call with one shot if it has only `decode_via_files`.

**Test.** `test_no_count_mixes_two_versions_of_an_input_outside_the_package` in `tests/worker/test_changed_decoders.py`.

## Files that only the decoding reads

The first fix decoded no shot, so it missed a table that is loaded on first use. It also missed the plug-in's threads and subprocesses.

**Fix.** A forked child of the compilation decodes six shots with 0 to 16 faults. The trace now covers new threads, the arguments of subprocesses, `ctypes` libraries and SQLite files.
Such a file counts unless it changes during the trace, since a subprocess's output would otherwise supersede its own configuration.

A first version decoded in the compilation's own process. A plug-in that crashes or blocks would then have ended or held a compilation, which nothing interrupts.

**Cost.** Six decoded shots for each compilation, and at most 4 s, or 8 s if native code holds the GIL.

**Test.** `tests/decoding/test_plugin_inputs.py`.

**Still open.** Python reports no file that native code opens, and six shots miss a file that only rare syndromes need. Failing a batch that opens an unrecorded file would close the second gap,
but would also fail every plug-in that shares a cache on disk between its processes.
