# A condition did not guard a later cast

**How it showed.** In a subquery, `REGEXP_LIKE(s, '^[0-9]+$') AND CAST(s AS BIGINT) > 5` failed on the strings that the first condition
removes.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** DataFusion's filter pushdown moves conditions without a call to the front.

**Fix.** While that rule runs, casts of strings are wrapped in a call, so they keep their place.

**Test.** `crates/sql/tests/sql/cases/subqueries.txt`.

**Cost.** None measured.
