# Splitting a leaf with many gaps cost waiting rows a declared summary

**How it showed.** A leaf had 17 gaps of a day or more, so the narrowest was closed in its spans. Late rows in that day stayed raw, as they
should. When rows came into another gap, the leaf was split, and the first rows were rolled up without a summary that the table declared.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only its having 16 spans tells that a leaf may hide empty days. Its parts have fewer, and seemed to have rows in all their days.

**Fix.** Such a leaf is not split. A purge that left it fewer than 16 spans had the same effect, and was
[fixed later](life_purged_leaf_forgets_empty_day.md).

**Test.** `no_day_loses_a_declared_summary_in_a_leaf_with_more_gaps_than_the_catalog_knows`.

**Cost.** Late rows stay raw in all the gaps of such a leaf, if it lacks a declared summary.
