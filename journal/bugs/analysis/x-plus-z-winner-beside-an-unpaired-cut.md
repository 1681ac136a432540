# X plus Z had a winner although a better cut was missing

**Found by** a tester (a model). The winner had 989 errors. A cut whose bases got different plans had 118, and was not in the table.

**Cause.** The ranking of X plus Z saw only the rows with a pair.

**Fix.** It has no winner while the tables of its bases have an unpaired cut that is not refused, and the verdict names those cuts.

**Cost.** A winner is also withheld where the unpaired cut is clearly worse.

**Test.** `test_x_plus_z_has_no_winner_while_a_cut_of_its_hardware_is_unpaired`
