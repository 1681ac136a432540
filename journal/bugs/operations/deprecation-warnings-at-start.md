# A fresh installation logged two deprecation warnings

**Found by** a tester (a model), with FastAPI 0.173.

**Cause.** That version deprecates the arguments `docs_url` and `redoc_url`. Their replacement, `docs=None`, is silently ignored by 0.171,
the lowest supported version, which would then serve both viewers.

**Fix.** The application clears both attributes before FastAPI adds its routes, which works in both versions.

**Cost.** None.

**Test.** `test_the_application_serves_its_schema_without_viewers_or_warnings`. Only a FastAPI that has the deprecation shows the bug.
