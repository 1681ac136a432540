# File locks on network file systems

**Problem.** A tester (a model) mocked the rule of flock(2) that NFS grants an exclusive lock only to a descriptor that is open
for writing. No cluster started, and `run` puts its cluster in the output directory, which on a shared cluster is in a home on
NFS. With locks that fail altogether, `run` printed only an errno. Ten modules called `flock`, each with its own `open`, and two
of them opened the file for reading only.

| Option | Verdict |
|---|---|
| Change the two `open` calls | Passes the tester's script. The next call site can repeat the mistake, and the errno stays. |
| Refuse NFS, or move `run`'s cluster to `$TMPDIR` | The README's command must work there, and an interrupted `run` resumes from that cluster. |
| `lockf` | Its locks belong to the process: any `close` of the file drops them, and the watchdog could not inherit one. |
| The `filelock` package | It brings its own lock files, while a running cluster of 0.4 locks `watchdog.pid` and `host.json` themselves. |
| Lock files made with `O_EXCL` where `flock` fails | They outlive a killed process, so something must guess when they are stale. Two agents as one host can lose data. |
| **One class that opens and locks** | Chosen. The access mode follows from the kind of lock, and one error names the path and the remedy. A test refuses `flock` in any other module. |

Where a lock only saves work (the plan cache, the download of etcd), the code goes on without it.

**What else NFS changes.** These came from reading the call sites, not from the mock.

- A lock is visible on other machines, but the process ID in `watchdog.pid` is not valid there. `cluster down` on a second login
  node would have sent SIGTERM to whatever had that ID. The watchdog now records its boot ID, and other machines refuse. The host
  name alone would not do: it can change while a cluster runs.
- A deleted file that is still open is renamed to `.nfsXXXX`. Its link count stays 1, so the last user of a detached cluster would
  have stopped it, and `rmtree` fails on its directory, so `leave` would have failed. The first now compares inodes, and the second
  closes the lock before it deletes the directory.
- A lock on a directory stays local to the machine. That suffices for the program cache. Two machines that start one data directory
  at the same moment are not excluded until one has locked `watchdog.pid`; the lock on `host.json` still admits one agent a host.

**Not verified** on a real NFS or Lustre mount. `tests/test_file_locks.py` and `tests/deployment/test_shared_clusters.py` use mocks.
