# Commands that were repeated, or ran elsewhere

**Found by** testers (models): the first two in the manual's own limits, the others on real processes. The tests are in `operations/test_directory_changes.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A repeated `cluster leave` removed a second host. | Nothing recorded a finished removal. | `identity/last.left` records one without `--host`. Its repetition names the option and removes nothing. |
| Two machines could start one directory on NFS. | Commands locked the directory, and that lock is local there. | They also lock `command.lock`, which exists only meanwhile. NFS is mocked in the test. |
| `cluster down` in another container signalled an unrelated process. | Containers share the boot ID. | `watchdog.boot` also has the PID namespace. |
| Renaming the working directory ended a cluster with `--data-dir ../data`. | The path kept its `..`. | It is resolved once. |
| A local cluster that lost `machine.json` got new ports. | The ports were stored only there. | It prefers those of `client.toml`. |

**Cost.** Removing two hosts in a row needs `--host` for the second. A container's cluster must be stopped from that container.
