# During an upgrade, a top-N over an earlier summary was refused

**How it showed.** Until an upgrade from 0.3.0 was finished, `GROUP BY g ORDER BY MAX(j) LIMIT 1` got `rows_gone` over days whose declared
summary had that `MAX`.

**Found by** a review of the recent fixes.

**Cause.** To find the summary, the query is planned for the newest format, whose expressions are then exchanged for the stored ones. That
plan also had new functions in the stage that sorts the groups, where nothing exchanges them.

**Fix.** The later stages of such a plan are planned for the nodes' format, so the broker computes what they lack.

**Test.** `testing/bugs/repro/upgrade_unfinished_refuses_top_extreme_of_json.py`, and
`during_an_upgrade_the_stages_after_an_earlier_summary_have_only_what_nodes_know` in `crates/sql/tests/sql/engine.rs`.

**Cost.** None.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
