# A column that was widened twice made the catalog unreadable after an upgrade

**How it showed.** A table of 0.3.0 had a `long` that had become a `double` and then a `string`, and a rolled-up day with a summary by it.
New nodes never got ready: "the catalog is damaged: the leaf lacks the summary".

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The fix of `input_values_changed` changed the expression of every such column. The catalog derives summaries from that
expression, so old commits had another effect, and stored summaries no longer matched.

**Fix.** A column is cast in steps only if it was widened for the second time in format 8 (`cast_in_steps`). Others keep their
expression, and so the values by which they have been summarised, filtered and deleted.

**Test.** `a_column_that_an_earlier_release_widened_twice_keeps_the_expression_that_its_rolled_up_days_have` in `catalog/tests/columns.rs`.

**Cost.** Format 8. A column that was widened twice before then gave `5` for its oldest values and `5.0` for later ones, until
[a later fix](upgrade_twice_widened_values_differ.md).
