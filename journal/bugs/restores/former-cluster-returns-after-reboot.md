# A replaced cluster of five hosts came back after a power cut

**Found by** a tester (a model). After the documented `restore --keep-authority`, all machines rebooted into their former
directories. These served the same client files without an acknowledged sweep, and accepted new ones.

**Cause.** Only the machine that ran `restore` marked its former directory. The other four were enough for a cold start, and no
restored host ran to retire them. A damaged `ca.pem` or `host.json` also left a directory unmarked, or made `restore` raise
`UnicodeDecodeError`.

**Fix.** `restore`, `init` and `join` record the replaced authorities in the user's state directory, and a start retires a
directory with such an authority. Any readable copy of the certificate identifies the directory. An option of `join` that names
the former directory was rejected, since an operator who forgets the service's path forgets that too.

**Test.** `tests/deployment/test_replaced_directories.py`: `test_join_retires_the_former_directory_of_its_machine`, and
`tests/deployment/test_replaced_directories.py`: `test_restore_retires_a_directory_with_a_damaged_identity`.

**Cost.** One small file outside the data directory for each replaced cluster. It protects only the same user on the same machine.
A former majority that no command and no restored host reaches still serves: for it, a restore looks like the loss of a minority,
which it must survive. `test_unreachable_former_cluster_acknowledges_no_sweep` shows that, and is expected to fail.
