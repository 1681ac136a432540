# Stim's parser allocates without bound on text that ends inside a tag

**Found by** a model's fuzzer, which passed `H[abc` to Stim 1.16 and reached over 100 GB.

**Cause.** Stim ends a tag at `]` or a line end, but not at the end of the text. The scanner already added a line end and refused
such text, so no path from a client was found. The decoders' calls were safe only because the scanner ran before them.
They and the reversal of rounds also passed spellings that only the scanner accepts: `REC[-1]` or a backslash in a tag made a
circuit count as not decomposable, or ended `alternate_rounds` in a traceback.

**Fix.** `parse_with_stim` adds the line end for every caller. Users' text is passed in canonical form, without tags.

**Test.** `tests/circuit/test_stim_tags.py`, under an address-space limit.
