# Checking a tiny upload took all of a broker's memory

**How it showed.** A file of 30 KB with one value of 900 MiB, or four of 200 bytes with 2^25 equal rows of JSON, killed the broker.

**Found by** the search for bugs at 665e1bf.

**Cause.** A file of one row had no limit. Path columns were checked by unpacking all rows. No budget counted either.

**Fix.** One row may take 16 MiB, or the limit on files if that is more. Path columns are compared a block at a time. A check waits
for memory for the values that it expands.

**Test.** The script.

**Cost.** A larger row is refused. Checks of large compressed files take turns, within half of `--upload-memory` on top of it.
