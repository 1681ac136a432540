# `/*` in an OpenQASM 3 annotation or pragma dropped statements

**Found by** a tester (a model). `@source runs/*.json` removed every statement up to the next `*/`.

**Cause.** Comments were removed by one pattern. The language's lexer instead takes the rest of the line after `@name` or `pragma`
as text.

**Fix.** The pattern also matches both. An annotation loses its payload, so that no later pattern takes it for a declaration or an
include. A pragma loses the comments of its own line. A Braket gate that is used only after an annotation is now found, where it
was refused as undefined.

**Test.** `test_annotation_or_pragma_does_not_open_a_comment` and `test_noise_pragma_may_end_in_a_comment`.

**Cost.** A comment that starts on such a line cannot continue on the next. Affected circuits get another digest.
