# A read-only plug-in's data file was missing from its version

**Found by** a tester (a model). After an edit of `settings.json`, one configuration mixed error rates of 0.6% and 99.4% into 68.1%.

**Cause.** The digest omits a named file if the code may write files. `lru_cache`, `json.dumps` and words in docstrings counted as writes.

**Fix.** Docstrings, `cache`, `cached_property`, `lru_cache` and `dumps` no longer count. Other names with such a word, as in
`table_cache`, still do. A file beside a single-module plug-in is still omitted.

**Test.** `tests/spec/test_plugin_data_files.py`: `test_a_version_covers_the_data_file_of_a_read_only_package`.

**Cost.** The digest of such a plug-in changes once.
