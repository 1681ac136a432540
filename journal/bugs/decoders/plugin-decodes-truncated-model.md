# A plug-in decoded with a truncated model

**Found by** a tester, which is a model. While a host's `TMPDIR` was full for moments, 1 to 3 of 24 configurations completed with other counts, such as 102 errors for 99.

**Cause.** Stim's `to_file` and NumPy's `tofile` ignore write errors, so `decode_via_files` got a prefix of the model or of the shots.
`np.save`, which wrote the reference sample of replays, uses `tofile` too.

**Fix.** All three are written with Python's own files. The error is local, so the batch runs later or elsewhere.
A plug-in that fails in any way while its directory has under 1 MiB free counts as local too, since it may not check its own writes.

**Cost.** One copy of each file in memory.

**Test.** `tests/decoding/test_plugin_files.py`.
