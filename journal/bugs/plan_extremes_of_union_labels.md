# MIN and MAX counted branches without rows

**How it showed.** A funnel's `MAX(step)` over the constants of a `UNION ALL` was always its last step.

**Found by** the search for bugs at 665e1bf.

**Cause.** A physical rule answered aggregates from statistics, in which a constant has an exact maximum even over no rows.

**Fix.** The physical rules are listed by hand, and this is not among them. Statistics only choose which side of a join is held in memory.

**Test.** The script, `crates/sql/tests/sql/cases/plans.txt`, and the family `relational` of `scripts/check-queries`.

**Cost.** Not measured.
