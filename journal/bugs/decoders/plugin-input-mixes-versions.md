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

**Still open.** Files that only native code, another process or `decode_shots_bit_packed` reads are not seen.

**Cost.** One more load of the plug-in for each compilation, and one call with one shot if it has only `decode_via_files`.

**Test.** `test_no_count_mixes_two_versions_of_an_input_outside_the_package` in `tests/worker/test_changed_decoders.py`.
