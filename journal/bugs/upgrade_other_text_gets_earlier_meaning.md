# Another text got the earlier meaning of a summary

**How it showed.** On days that 0.3.0 had rolled up by `UPPER(CAST(path AS VARCHAR(2)))`, whose size it ignored, `UPPER(LEFT(path, 2))` gave
whole paths.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Both texts compile to one expression now, and that expression was exchanged for the stored one.

**Fix.** The query is also planned in the summary's dialect. What it has there too is not exchanged, and gets `rows_gone` as it did in that
release.

**Test.** `another_text_does_not_get_the_earlier_meaning_of_a_summary` in `crates/sql/tests/sql/engine.rs`.

**Cost.** Such a query is planned once more for each summary of an earlier release. Not measured. No release had the bug.
