# X plus Z added the wrong circuits

**Found by** a tester (a model). It added `bias_z/mem_x` to `bias_x/mem_z`, and `mem_x_bias_x` to `mem_x_bias_z`.

**Cause.** The last lone letter was taken as the basis, and a second pass ignored all letters, whatever their sense.

**Fix.** A neighbouring word marks a letter as the basis or as noise. Every differing letter must be x in the X row. A name with
counterparts in two possible letters gets no pair, and a note.

**Test.** `tests/analysis/test_bases.py`: `test_circuit_files_pair_by_name`.
