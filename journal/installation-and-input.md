# Installation and users' files

## Python 3.11.2

The first `make run` in a fresh clone as a non-root user never finished: five workers grew to 25 GB each. That
user had Debian 12's Python 3.11.2, and development had used 3.11.7. The first guess was a kernel that loops on
a cold cache, but the kernel cache showed that those workers had compiled nothing. A traceback put them in
`re.split` in the circuit scanner, whose pattern had possessive groups such as `(?:...)*+`. With atomic groups,
`(?>(?:...)*)`, the circuit and spec tests pass on 3.11.2. A test now rejects possessive groups, because CI's
Python does not show the fault.

## conda's Python

A wheel installed into conda-forge's Python 3.13 could plan, but not start a cluster. That build has no
`os.memfd_create`, and its `os.posix_spawn` rejects `setsid`. The launcher now uses `subprocess`, and memory
files come from libc. The example then ran in 29 s on four cores, with an empty cache for the nodes' kernels.

## Kernels

Numba compiles on first use, and one configuration meets the stages one after another. `qpunet setup` starts
one process in each stage instead, and later processes find the earlier ones' kernels on disk. On a loaded
32-core machine it took 35 s for 180 s of CPU time. The processes that plan repeat some of each other's
compilation, which costs CPU time but no waiting.

`--help` took 0.44 s in an environment without bytecode, mostly to compile Typer's source, and 0.17 s with it.
So the Makefile compiles bytecode. Typer's plain help is used because the Rich one imports Rich.

Subprocesses come from a [fork server](package-layout.md). `multiprocessing` either forks, which is unsafe in a notebook's threads, or imports the
user's script again, which needs a main guard.

## Files as people save them

87 altered copies of a sweep file and two partition files found one silent misread: a spreadsheet's `#REF!` in
the first column was taken for a comment, and its row dropped. A comment now starts with `# `. They also showed
that `0E+00`, which is what `numpy.savetxt` writes, and names with joined emoji were rejected without need.
`1.200` and `1,200` stay rejected, because each is 1200 in one locale and a fraction in another.

`tomllib` keeps every prefix of a dotted key, so its memory is quadratic in the key's parts. Such keys are
refused before parsing.
