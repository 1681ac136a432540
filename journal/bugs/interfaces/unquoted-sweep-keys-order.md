# Unquoted keys of `[sweep]` varied in another order

**Found by** a tester (a model). With `link.fidelity`, `qpu.t2` and `link.cutoff`, 4 of 8 configurations had another index than
documented.

**Cause.** TOML groups dotted keys by their table.

**Fix.** The entries are sorted by their offsets, which a second parse gives: of the text with each array's offset as its first
element.

**Test.** `tests/spec/test_expansion.py`: `test_entries_vary_in_the_order_of_the_text`.

**Cost.** Such a file's indices differ from those of earlier releases, and it is parsed twice.
