# Another spelling of a JSON number read an earlier summary

**How it showed.** `j = '[1.0,2.0,3.0,4.0,5.0]'` was answered from 0.3.0's summary of `j = '[1,2,3,4,5]'`, which lacks those very rows. So was a
search for `1.0` in an array.

**Found by** a review of [the equality of JSON](sql_json_one_is_not_one_point_zero.md).

**Cause.** Both texts compile to one key now. They were told apart only where a scan lists each spelling.

**Fix.** The query's constants are taken from its plan in the summary's dialect. Nothing is exchanged if the query spells one of
the summary's constants in another way, wherever that stands (`Constants` in `sql/src/earlier.rs`).

**Test.** The script, which needs 0.3.0, and a test in `crates/sql/tests/sql/engine.rs`.

**Cost.** Such a query gets `rows_gone`, as in 0.3.0. A summary that has both spellings, each in a condition of its own, must be asked with
`TO_JSON_STRING`. No release had the bug.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
