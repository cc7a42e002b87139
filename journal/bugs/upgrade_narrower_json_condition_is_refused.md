# An earlier summary of a list of JSON numbers did not answer for one of them

**How it showed.** With 0.3.0's summary by `Q` where `Q IN ('1', '2')`, `WHERE Q = '2'` got `rows_gone`.

**Found by** a review of [the equality of JSON](sql_json_one_is_not_one_point_zero.md).

**Cause.** The query now lists `2.0` too, which the stored list lacks. Only the whole list was exchanged.

**Fix.** A condition that lists some of the summary's values loses the spellings that the summary lacks. That is the summary's own condition with its
earlier meaning, and the query's on top. It takes a declared summary, and a query that spells the numbers as that does.

**Test.** The script, which needs 0.3.0, and a test in `crates/sql/tests/sql/engine.rs`.

**Cost.** None. No release had the bug.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
