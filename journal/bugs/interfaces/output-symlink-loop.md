# An output path that was a symbolic link loop gave a traceback

**Found by** a tester (a model).

**Cause.** `Path.exists` hides the loop, and `Path.resolve` then raises `RuntimeError`, which the command line does not report as an error of a file.

**Fix.** `stat` raises the `OSError`, which names the path. `plan` compares its two output paths with `os.path.realpath`.

**Test.** `tests/cli/test_output_files.py`: `test_a_symbolic_link_loop_is_reported_and_kept`.

**Cost.** None.
