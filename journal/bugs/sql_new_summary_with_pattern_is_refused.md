# A new summary with `~` in its condition is refused (open)

**How it showed.** A table file whose summary has `path ~ '^/api'` as its `where` creates its table in 0.3.0, and is now refused.

**Found by** the author of the fix for [upgrade_summary_with_pattern_blocks_updates](upgrade_summary_with_pattern_blocks_updates.md).

**Cause.** `~` compiles to a call that counts as able to fail, even with a constant pattern. A summary's condition may have none.

**Fix.** None was tried, for lack of time. The bug is open.

**Test.** `testing/bugs/repro/sql_new_summary_with_pattern_is_refused.py`, which is expected to fail.
