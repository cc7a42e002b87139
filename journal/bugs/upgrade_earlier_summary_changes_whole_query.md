# An earlier release's summary changed the meaning of a whole query

**How it showed.** Beside a key that only a summary of 0.2 has, `SUBSTRING` past the end was the empty string, and `'nan' > 5.0` held.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A query whose rows were gone was planned again, whole, in the earlier dialect.

**Fix.** A query is always planned in today's dialect (`crates/sql/src/earlier.rs`). Each summary's text is compiled in both, which pairs
its keys, aggregates and conditions. In a scan whose rows are gone, those of one summary are exchanged for the stored ones. A summary that
no table file declares gets its text from its definition.

**Test.** `testing/bugs/repro/upgrade_earlier_summary_changes_whole_query.py`, and `crates/sql/tests/sql/engine.rs`.

**Cost.** A window across two releases' definitions of one text still gets `rows_gone`. So does a query that spells a summary's expression
so that it compiles otherwise than the summary's text, and one of an undeclared summary that reads a string as a double, unless it writes
`TRY_CAST`. Speed was not measured.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
