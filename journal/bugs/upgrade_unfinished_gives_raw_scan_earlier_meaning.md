# During an upgrade, a scan of raw rows got an earlier summary's meaning

**How it showed.** Before `upgrade finish`, one query read 0.3.0's summary of `MAX(j)` on rolled-up days, and `MAX(j)` of today in another scan.
That scan gave 9 for 9 and 10.

**Found by** a review of [the fix for scans beside such a summary](upgrade_unfinished_refuses_summary_beside_raw_scan.md).

**Cause.** A scan with a function that the nodes lack is refused before anything looks at its time. That refusal counted as `rows_gone`, so the
scan was tried with the stored expressions.

**Fix.** Such a scan is first run with stand-ins for those functions, which only read their arguments (`would_find_rows_gone` in `sql/src/earlier.rs`).
It gets the stored expressions only if that finds its rows gone.

One scan over both rolled-up and raw days still has the earlier meaning in all of its window, as [the guide](../../docs/guides/roll-up.md) says.
So with a summary of `JSON_QUERY(j, '$.a') = '1'`, a raw day counts `1.0` when it is asked for alone, and not beside rolled-up days.

**Test.** The script, which needs 0.3.0, and a test in `crates/sql/tests/sql/engine.rs`.

**Cost.** Until the upgrade is finished, such a query gets `rows_gone`, after one more scan. Each part can be asked alone. No release had the bug.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
