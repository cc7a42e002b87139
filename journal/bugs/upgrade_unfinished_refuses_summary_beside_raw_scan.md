# During an upgrade, an earlier summary cannot be read beside a changed function (open)

**How it showed.** Before `upgrade finish`, `SELECT (SELECT MAX(j) FROM t), MAX(LOG(2, n)) FROM raw` got `rows_gone`, where `t` is rolled up and `j`
is JSON. Each part is answered alone, and so is the whole after the finish. No answer is wrong.

**Found by** a review of [the fix for a top-N by such a summary](upgrade_unfinished_refuses_top_extreme_of_json.md).

**Cause.** It is inferred from the code. To find the summary, all scans are planned for the newest format, and the other scan then has a function that
the nodes may lack.

**Why it stays.** No fix has been tried yet. It would plan each scan for its own format.

**Test.** The script, which needs 0.3.0 and is expected to fail.

**Cost.** None.
