# The shots of a batch that spanned machines could not be read

**Found by** a tester (a model). A batch above `--memory-limit-mib` spanned machines and completed, but `samples` replied 409, "it
needs more than the memory limit of 600 MiB", for a reply of 3 MB.

**Cause.** A replay held the frames of all QPUs and all shots in one subprocess. A host's replay of a disputed batch did too.

**Fix.** A replay runs ranges of whole tiles with about 32 MiB of frames, and keeps a running digest for each QPU. The frame kernels
take the index of their first tile, so no bit changes. The subprocess must still hold the reply twice, and one tile of all QPUs.

**Test.** `tests/worker/test_replay_memory.py`.

**Cost.** Each range maps the programs again.
