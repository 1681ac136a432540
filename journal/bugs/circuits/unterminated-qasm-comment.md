# An unterminated `/*` dropped the rest of an OpenQASM file

**Found by** a tester (a model). A run completed with 1 of 10 rounds.

**Cause.** The comment pattern also ends at the end of the file, to take linear time, and the parsers get the text without
comments.

**Fix.** Such a match is refused with its line.

**Test.** `test_unterminated_qasm_comment_is_refused`.

**Cost.** None.
