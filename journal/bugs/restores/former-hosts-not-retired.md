# The documented `restore --keep-authority` retired no former host

**Found by** a tester (a model). Machines that rebooted into their former directories served the same client files without
acknowledged sweeps.

**Cause.** The leader skipped former hosts at a current member's address, and `restore` marked no directory.

**Fix.** Every restored host calls all former addresses, and `restore` stops and marks the former directories that it finds on its
machine. [Five hosts](former-cluster-returns-after-reboot.md) needed more.

**Test.** `tests/deployment/test_data_directory.py`: `test_former_host_at_a_members_address_is_retired_without_a_leader`.

**Cost.** Each host keeps calling a former address twice a second until a former host answers.
