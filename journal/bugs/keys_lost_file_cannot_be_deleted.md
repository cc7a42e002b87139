# The runbook's steps did not mend a table with a key

**How it showed.** After a file was lost, deleting its interval, or all rows, did not end `missing_data`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** With a key, a deletion applies to the winners, and those cannot be found without the file.

**Fix.** The runbook names `--replace all`, and the script follows it. Dropping the file was turned down, since the rows that it had
outranked would come back.

**Test.** The script of this name.

**Cost.** None.
