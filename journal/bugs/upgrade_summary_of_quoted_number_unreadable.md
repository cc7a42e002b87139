# An earlier summary by a CASE with a quoted number could not be read

**How it showed.** A summary of 0.3.0 by `CASE WHEN n > 5 THEN n ELSE '0' END` gave `rows_gone` for its own text.

**Found by** a review of the fix for `sql_quoted_number_makes_case_text`.

**Cause.** The `CASE` is now a number and the stored one is a string. `crates/sql/src/earlier.rs` paired only values of one type.

**Fix.** It exchanges such a `CASE` for a cast of the stored key. Aggregates are left: see `upgrade_total_of_quoted_number_unreadable`.

**Test.** `testing/bugs/repro/upgrade_summary_of_quoted_number_unreadable.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** The keys come back as numbers, as they do from raw rows.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
