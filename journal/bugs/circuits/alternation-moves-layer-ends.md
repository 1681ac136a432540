# `alternate_rounds` changed the `si1000` layers of a `REPEAT` block

**Found by** a tester (a model). With barriers in place of `TICK`s and an odd number of rounds, the last measurement layer lost
its idle noise.

**Cause.** Without `TICK`s, noise is added after the reversal, and each end of a block ends a layer. Alternation rotates a body,
joins two iterations and unrolls the rest, so it removed some ends and added others. Blocks without any barrier had the same
fault.

**Fix.** A marker stands for each original end during the reversal, and is left out of the noisy text. Each new block is rotated
to start at a marker. Adding the noise first wherever a circuit has barriers was rejected: with one barrier a round, idle noise
depends on the order of the gates.

**Test.** `test_si1000_block_ends_a_layer_with_barriers_and_alternation` and
`test_si1000_alternation_keeps_the_layers_of_a_block`.

**Cost.** The text has two more rounds outside its block. Such circuits get another digest, so their earlier results are not
reused.
