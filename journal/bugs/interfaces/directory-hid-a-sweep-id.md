# A download's directory hid its sweep's ID

**Found by** a tester (a model). After `download ID -o ID`, `results ID` and `estimate ID` failed.

**Cause.** Any existing path was taken for results.

**Fix.** A text in the form of an ID is a path only if it is a file, or a directory with `results.json`.

**Cost.** None.

**Test.** `test_download_directory_does_not_hide_the_sweep_id`
