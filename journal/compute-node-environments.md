# Read-only homes, missing homes and Slurm steps

A tester (a model) ran the commands as a batch system does.

## Kernels of a read-only home

`plan` took 129 s instead of 2.8 s. One directory served for reading and writing, so a read-only home was replaced by an empty
one in `$TMPDIR`.

| Option | Verdict |
|---|---|
| Copy the cache to `$TMPDIR` | It holds every version and processor type, and each job would copy it. |
| Only read the home | A processor type that it lacks would compile in every process. |
| **Read both, and write the writable one** | Chosen. A read-only `$NUMBA_CACHE_DIR`, as in a container image, gets the same rule. |

This showed a second fault. If Numba cannot write in the directory that it is given, it silently takes `__pycache__`, whose path
lacks the digest of the kernel's imports, so an edited callee could have stayed compiled in. The path no longer comes from Numba.

## No home

`Path.home()` raises without `$HOME` and a password entry. Asking for `$XDG_CACHE_HOME` would be clear, but the read-only case
already has a private directory in `$TMPDIR`, and a missing home now uses it too.

## Slurm

Each of the four tasks of `srun --ntasks=4` took the node's four cores and all its memory. The divisor is this node's entry of
`SLURM_STEP_TASKS_PER_NODE`. `SLURM_TASKS_PER_NODE` was the first guess, but a batch script has it too, and is one process that
should use the whole allocation. The step's cgroup and the machine's memory are shared as well, so they are divided. The affinity
mask is not, because Slurm may have bound each task already.

The first test on a real Slurm 22.05 failed: `srun` outside of an allocation exports neither `SLURM_MEM_PER_NODE` nor
`SLURM_MEM_PER_CPU`. Only a cgroup can tell the limit there, and the manual says so.

## Python 3.14

`Path` gained a method `copy`, so `Sweep` took a path for a circuit object. Paths are now recognized first. The test adds that
method to an older `Path`.
