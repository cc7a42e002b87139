# Rolled-up days brought back wrong answers

**How it showed.** On a new cluster, `SUM(CAST(d AS DECIMAL(10, 1)))` of rolled-up days did not round, and `'nan' > 5.0` held.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Every query that got `rows_gone` was tried again as each earlier release compiled it, and that form could match a summary that
meant something else.

**Fix.** A dialect is tried only if one of the table's summaries is stored as that dialect compiles its text, and as no later one does.
Whether a cast heeds its size is decided apart from the release. A summary that has no text any more may be of any release, so there the
earlier ones are still tried, but casts always heed their sizes.

**Test.** `testing/bugs/repro/sql_rolled_up_query_has_earlier_meaning.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** A query that gets `rows_gone` compiles the table's summaries, each up to five times. Not measured. See
`upgrade_earlier_summary_changes_whole_query` for what has replaced the second run.
