# A credential replaced the stream that it was sent to

**Found by** a model's review of every delete and overwrite. With `--output` naming a link like `/dev/stdout`, `user add` and
`cluster worker-file` printed nothing and replaced the link with a file.

**Cause.** Secrets were always written by a rename.

**Fix.** They are written to a stream in place, like other output.

**Test.** `tests/cli/test_sweep_commands.py`: `test_a_credential_reaches_a_stream`.

**Cost.** None.
