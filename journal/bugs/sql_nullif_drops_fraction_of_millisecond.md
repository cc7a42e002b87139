# `NULLIF` dropped a fraction of a millisecond before it compared

**How it showed.** `NULLIF(t, '2024-03-10 00:00:00.0005')` was null at midnight, although `=` was false.

**Found by** a review of the fix for `sql_least_drops_time_in_a_string`.

**Cause.** `crates/sql/src/optimizer/exact.rs` made the operators and `IN` exact for such a literal, but not `NULLIF`.

**Fix.** `NULLIF` compares a written time as `=` does, whichever argument it is.

**Test.** `testing/bugs/cases/sql_nullif_drops_fraction_of_millisecond.yaml` and `crates/sql/tests/sql/cases/comparisons.txt`.

**Cost.** None.
