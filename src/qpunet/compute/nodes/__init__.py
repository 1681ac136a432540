"""QPU, link and decoder processes, and the transport between them.

All hosts of a machine share its nodes. QPU nodes keep their corrections and records in shared
memory, from which the machine's other nodes read them without a copy. It takes at most 256 MiB for
each node and an eighth of `--memory-limit-mib` for all, needs no room in `/dev/shm`, and is freed
when they are idle. If it is full or the system refuses it, and under `ulimit -v` or `ulimit -f`,
they use the sockets.
"""
