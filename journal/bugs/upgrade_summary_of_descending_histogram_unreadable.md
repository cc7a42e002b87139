# An earlier summary of a histogram with descending split points could not be read

**How it showed.** After an upgrade, a summary of 0.3.0 with `DS_HISTOGRAM(DS_QUANTILES_SKETCH(n), 8, 5)` was refused for its own text. It did not block updates.

**Found by** an attack on the fix for `upgrade_refused_summary_unreadable`.

**Cause.** `crates/sql/src/earlier_text.rs` keeps the meaning of what a summary computes for each row. This refusal is of the aggregate around that.

**Fix.** Where a query has the summary's own call, that call counts as its release did. Its value gets a marker, so the same limits hold as for other earlier texts.

**Test.** `testing/bugs/repro/upgrade_summary_of_descending_histogram_unreadable.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** The answer is the earlier one, which counts some rows in two bins.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
