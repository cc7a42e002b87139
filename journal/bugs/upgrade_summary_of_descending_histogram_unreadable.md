# An earlier summary of a histogram with descending split points cannot be read

**How it showed.** After an upgrade, a summary of 0.3.0 with `DS_HISTOGRAM(DS_QUANTILES_SKETCH(n), 8, 5)` is refused for its own text. It does not block updates.

**Found by** an attack on the fix for `upgrade_refused_summary_unreadable`.

**Cause.** `crates/sql/src/earlier_text.rs` keeps the meaning of what a summary computes for each row. This refusal is of the aggregate around that.

**Fix.** None, and none was tried. The bug is open. Nothing is lost, and the earlier answer counted some rows twice.

**Test.** `testing/bugs/repro/upgrade_summary_of_descending_histogram_unreadable.py`.
