# An outer join showed the other side's column

**How it showed.** A `FULL JOIN` with a `WHERE` and a computed column returned the wrong column, and a `LEFT JOIN` failed.

**Found by** the search for bugs at 665e1bf.

**Cause.** A physical rule moved a projection below a filter without renumbering its columns.

**Fix.** The physical rules are listed by hand, and this is not among them.

**Test.** The script, `crates/sql/tests/sql/cases/plans.txt`, and the family `relational` of `scripts/check-queries`.

**Cost.** A join's keys are copied to its output before they are dropped. Not measured.
