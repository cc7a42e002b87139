# `ILIKE` of constants had other rules

**How it showed.** `'ſ' ILIKE 's'` held for a constant, and not for a column.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** DataFusion computed it with Arrow's rules before ours were put in.

**Fix.** Ours are put in for constants before each simplification.

**Test.** `crates/sql/tests/sql/cases/comparisons.txt`.

**Cost.** One more pass over a plan. Not measured.
