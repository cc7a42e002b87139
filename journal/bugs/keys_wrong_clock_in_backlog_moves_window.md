# A batch from a wrong clock moved the window of ids, also in a backlog

**How it showed.** Repeats counted twice, and ids that recurred after `within` were dropped.

**Found by** trying variants of that bug.

**Cause.** That of `keys_future_record_lets_repeats_through`.

**Fix.** The same: see [dedupe-time](../dedupe-time.md). Capping stamps at the reader's clock would not have mended this one.

**Test.** The script of this name.

**Cost.** None beyond that fix.
