# An id from the future stayed in memory after its file had expired

**How it showed.** An event with that id was dropped 15 times `within` later, unless the ingester had restarted.

**Found by** an independent test of the fixes to `dedupe`.

**Cause.** Memory forgets whole chunks, and relied on an id's time to ignore the rest.

**Fix.** Look-ups also ignore the ids before the first file.

**Test.** The script of this name.

**Cost.** One comparison for each match in the index. Not measured.
