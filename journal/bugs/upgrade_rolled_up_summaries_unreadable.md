# Rolled-up days were cut off by an upgrade

**How it showed.** After the upgrade from 0.2, queries of a summary with `\d` or a nested `SUBSTRING` got `rows_gone` for good.

**Cause.** Summaries are found by their expressions, and the same text compiled to another one.

**Fix.** The planner can compile a text as each earlier release did (`Dialect::release`). A query that gets `rows_gone` is tried again in
that way, so it gets the answer that the earlier release gave. The cells hold that meaning, and no other can be computed from them. An
update of the table file keeps the earlier definition, since a window across old and new days needs one.

**Test.** `testing/bugs/repro/upgrade_rolled_up_summaries_unreadable.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** A query that ends in `rows_gone` is planned and tried three times. Where 0.3.0 compiled a summary of 0.2 anew and rolled up days
with both, the two stretches of days must be asked for separately.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
