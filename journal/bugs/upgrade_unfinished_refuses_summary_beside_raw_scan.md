# During an upgrade, an earlier summary could not be read beside a changed function

**How it showed.** Before `upgrade finish`, `SELECT (SELECT MAX(j) FROM t), MAX(LOG(2, n)) FROM raw` got `rows_gone`, where `t` is rolled up and `j`
is JSON. Each part was answered alone, and so was the whole after the finish. No answer was wrong.

**Found by** a review of [the fix for a top-N by such a summary](upgrade_unfinished_refuses_top_extreme_of_json.md).

**Cause.** To find the summary, all scans were planned for the newest format, and the other scan then had a function that the nodes may lack.

**Fix.** That plan pushes down a function that the nodes lack only in the calls, on the summary's table, that its stored expressions will replace
(`BeyondNodes` in `sql/src/pushdown/upgrade.rs`). The broker computes the others.

**Test.** The script, which needs 0.3.0, and a test in `crates/sql/tests/sql/engine.rs`.

**Cost.** None.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
