# During an upgrade, a summary's key stood for its input

**How it showed.** Before `upgrade finish`, on days that were rolled up by `LOG(2, d)`, `GROUP BY d` gave the logarithms, and `LOG(2, d)`
their logarithms. A summary with that in its `where` answered queries without the condition.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The summary's text was compiled for the older nodes, and paired with the stored definition place by place. What those nodes lack
is computed above the scan, which then has only its inputs.

**Fix.** A text is paired for an older format only if the nodes can compute all of it. The others are paired as the newest format compiles
them.

**Test.** `during_an_upgrade_a_key_of_a_summary_does_not_stand_for_its_input` in `crates/sql/tests/sql/engine.rs`.

**Cost.** None. No release had the bug.
