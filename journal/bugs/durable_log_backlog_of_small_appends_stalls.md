# A backlog of small appends was never read

**How it showed.** Every fetch timed out, and began again.

**Found by** the search for bugs at 665e1bf.

**Cause.** A fetch read up to 20,000 batches one by one before it replied.

**Fix.** After 500 ms, counted from its arrival, a fetch replies with what it has.

**Test.** The script, and `a_backlog_of_small_appends_...` in `crates/log/tests/logs/builtin.rs`.

**Cost.** None.
