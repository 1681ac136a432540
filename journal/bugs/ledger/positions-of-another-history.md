# A client accepted lower counts from another history

**Found by** two testers (models), independently.

**Symptom.** After a second restore of one backup, a client's `committed_shots` fell from 100,000 to 0 with status 200. A rolled-back sole voter did the
same in 1 case of 1,000.

**Cause.** A position was an epoch and an index, and histories with a common past count the same epochs.

**Options.** A third field would break every client, since the docs tell them to compare two numbers. Random steps of the real epoch would have to stay
far below the 10^9 epochs of a generation, and a random gap would cover only restores.

**Fix.** Clients see a label in place of the epoch: the previous label plus a random number up to 2^32, fixed by the epoch's first record. It rises
along a history, starts above the epochs that earlier releases showed, and stays exact as a JavaScript number for about four million epochs. Two
histories draw the same label with a probability of about 2^-32 for each pair of their epochs.

**Tests.** `tests/replication/test_client_positions.py`.

**Cost.** One small row for each epoch. The header no longer equals the position that operators' commands print.
