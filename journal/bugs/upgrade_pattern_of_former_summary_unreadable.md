# A former summary of a pattern could not be read

**How it showed.** A summary of 0.2 by `REGEXP_LIKE(s, '\d')` that had left the table file gave `rows_gone` for `s ~ '\d'`.

**Found by** a review of the fix for `sql_small_differences_from_postgres`.

**Cause.** `~` put `(?s)` before every pattern, and so no longer compiled to the stored expression.

**Fix.** A literal pattern gets the flag only if it has an unescaped dot. A stored pattern with such a dot and no flag cannot be that of a `~`,
so `REGEXP_LIKE` reads its summary.

**Test.** `testing/bugs/repro/upgrade_pattern_of_former_summary_unreadable.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** None.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
