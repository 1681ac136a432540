# A refused host retried for ever, and `join` ignored a corrected name

**Found by** a model's review and a tester (a model). Under `up --foreground`, a host with an outdated `join.json` never stopped. Nor did one with
a member's name, and repeating its `join` with another `--name` kept the first name.

**Cause.** The waiting command stopped a refused host, and only for one reason. In the foreground no command waits. A repeated `join` compared
only the address and the port.

**Fix.** The agent gives up after 20 s of either refusal, and the watchdog exits with 2. `init` and `join` refuse another name for an existing host.
`join` refuses the name of its file's only host at once, since no other host could answer.

**Test.** `tests/deployment/test_revoked_access.py`: `test_refused_host_in_the_foreground_exits_as_invalid_input` and
`test_host_with_a_members_name_is_refused_and_can_join_with_another`.

**Cost.** A service whose host is refused because the source of its `join.json` is down must be started again.
