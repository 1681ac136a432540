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

## Paths inside options, and caches

**Found by** a model that reviewed that fix, with two plug-ins on a real cluster.

| Plug-in | Result | Cause | Fix |
|---|---|---|---|
| It passes `--file=PATH` to a program, and the file changes. | `completed`, with 195,790 errors in 200,000 shots. The two versions give 0 and 200,000. | Only whole arguments counted as paths. | The words of options and shell commands count too, relative to `cwd`. So do those of `os.system` and `os.posix_spawn`. |
| It stores syndromes in an SQLite file. | The second configuration and each of its successors were superseded. | The six shots were cached by then, so the file seemed to be an input. | Six random shots follow, and a file that they change is left out. |

The random shots add no input, since machines would then build different models. They run only if the fixed ones found a file.

**Cost.** Those six shots, within the same 4 s. A plug-in with only `decode_via_files` and an outside file is loaded once more.

**Test.** `test_a_cache_of_syndromes_is_no_input_of_a_later_plan`, and five more cases of `test_a_file_that_a_plugin_reads_is_recorded`.

## Threads, locks and conda

**Found by** another model that tested the same fix, the first two on a real cluster and the third by reading.

| Plug-in | Result | Cause | Fix |
|---|---|---|---|
| It decodes in a thread that its loading started, and its table changes. | `completed`, with 49,664 errors in 51,200 shots | The child was forked after the loading, so it lacked that thread, waited 4 s and recorded nothing. | The child loads the plug-in, once the compilation's other threads are idle. If it fails, the compilation loads it and reports the error. |
| Its first call takes 6 s under a lock directory. | No shot was ever decoded. | The child exited in the middle of the call. | The call gets a `KeyboardInterrupt`, and 2 s to clean up. |
| Any, on conda's Python | No shot was probed. | `os.memfd_create` is missing there, and the error counted as the plug-in's. | `create_memory_file` |

**Cost.** A compilation's memory limit does not see the loading, and its CPU time is charged only at the end. The loading no longer overlaps the writing of programs.

**Tests.** `test_a_file_that_a_thread_of_the_loading_reads_is_recorded`, `test_slow_decoding_releases_its_lock` and `test_no_module_calls_a_function_that_conda_lacks`.

**Still open.** A cache that is written only after many shots still counts as an input. Python reports no file that native code opens, and six shots miss a file that only rare syndromes need. Failing a batch that opens an unrecorded file would close the second gap,
but would also fail every plug-in that shares a cache on disk between its processes.
