# An earlier summary whose text is now refused could not be read, and blocked updates

**How it showed.** A summary of 0.3.0 by `JSON_VALUE(j, '$.a - b')`, `TIME_BUCKET(3, t)` or `1 < n < 5` was refused for its own text, though rolled-up days have no other copy. So was
every update of its table, also for a computed column with such a text.

**Found by** a review of the fix for `sql_quoted_number_makes_case_text`.

**Cause.** `crates/sql/src/earlier.rs` exchanges expressions in a scan. That needs this release's plan of the query, and cannot change a type. An update compiled every text anew.

**Fix.** `crates/sql/src/earlier_text.rs` plans a query again if it is refused or finds its rows gone. Each part of a declared summary's text is then compiled as its release did, and the
rest of the query as now. That happens only for a summary that is stored as an earlier release compiles it, and only if the query reads a time without raw rows. An update keeps
the stored definition of an unchanged text that is now refused.

**Test.** `testing/bugs/repro/upgrade_refused_summary_unreadable.py`, `crates/sql/tests/sql/engine.rs` and `formulas.rs`.

**Cost.** A failed query that has a part of a summary's text is planned a few more times. The text must be written as in the table file, but for spaces, quotes and the case of functions.
A summary that no file declares has no known text, so a query must write its stored expression. A PostgreSQL driver that has a statement described before it runs it, as asyncpg does, still gets an error for such a text.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
