# A normal start printed an error, and one name widened a whole list

**Found by** a newcomer (a model). On a busy machine, a start that then succeeded printed `[Errno 111] Connection refused`.
In piped output, one long name or tag list widened every row of `qpunet list`.

**Cause.** The launcher quoted the error of a port that the agent had not opened yet. Piped tables pad each column to its longest cell.

**Fix.** The launcher says that the host is not listening yet. A piped list pads a column only to its longest cell of up to 40 characters,
and a longer one shifts the rest of its own row. Nothing is cut off.

**Cost.** Such a row is not aligned with the others.

**Tests.** `test_a_host_that_is_not_listening_yet_is_described_without_an_error`, `test_a_long_name_or_tag_list_widens_only_its_own_piped_row`
