# A blocked plug-in stopped a machine of one core

**Found by** a model, as the remainder of [a plug-in that starved all users](blocked-plugin-starves-all-users.md).

**Cause.** A machine keeps an eighth of its decoder nodes from slow decoders, but never all of them. With one core it had one node, so none was kept.

**Fix.** A machine has at least two decoder nodes. Its cores are now counted by its link nodes.

**Test.** `test_a_hanging_decoder_leaves_a_machine_of_one_core_to_others`

**Cost.** One more process on such a machine, which also loads the decoders of its batches.
