# In an outer join's `ON`, a correlated total did not guard a cast in a later one

**How it showed.** `LEFT JOIN t ON (SELECT COUNT(*) ...) = 0 AND (SELECT SUM(CAST(v AS BIGINT)) ...) = 6` failed on a row that the first
subquery excludes. No answer was wrong.

**Found by** a review of [the plan for each outer row](sql_guarded_cast_fails_below_a_correlated_total.md).

**Cause.** A guard with a subquery becomes a column, and only a single input can get one.

**Fix.** In that plan, the conditions that read only the side that can be null first become a filter of that side.

**Test.** The script.

**Cost.** None.
