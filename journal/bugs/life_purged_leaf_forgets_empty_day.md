# Purging a leaf with many gaps cost late rows a declared summary

**How it showed.** A leaf had 17 gaps of a day or more, so the narrowest was closed in its spans. Some of its days were then deleted. Rows that
came into the closed gap were rolled up without a summary that the table declared.

**Found by** a review of [the fix for splitting such a leaf](split_leaf_forgets_hidden_empty_days.md).

**Cause.** Only its having 16 spans tells that a leaf may hide empty days. A purge or a merge took the new leaf's spans from the old ones,
so there could be fewer that still hid one. The spans of a sample's leaf were believed in the same way.

**Fix.** A job that rewrites leaves reads the days of the new cells, and keeps the new spans to those (`server/src/roll_up.rs`). The leaves of
samples no longer count as evidence that a day has rows. A leaf in which an earlier release has hidden a day in this way shows it once it is
next rewritten.

**Test.** `testing/bugs/repro/life_purged_leaf_forgets_empty_day.py`.

**Cost.** A purge or a merge of leaves of several days reads the new leaf's time columns. Not measured.
