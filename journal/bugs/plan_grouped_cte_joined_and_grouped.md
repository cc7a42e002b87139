# A key was dropped after a grouped CTE was joined

**How it showed.** `ORDER BY`, `GROUP BY` and `DISTINCT` ignored their second key.

**Found by** the search for bugs at 665e1bf.

**Cause.** DataFusion claimed that a key which was unique below a join determines the other columns above it. Three optimizer rules believed that. So
did its SQL planner, which adds such columns to a `GROUP BY` and changes a window's default frame.

**Fix.** Functional dependencies are removed from each relation as it is planned (`from_clause.rs`), and before each rule that reads them. Where we
need to know that rows are unique, `is_unique_by` looks at the group-by itself.

**Test.** The script, `crates/sql/tests/sql/cases/plans.txt`, and the family `relational` of `scripts/check-queries`.

**Cost.** A column that is neither grouped nor aggregated is now refused even if a subquery's key determines it, as in PostgreSQL. Speed was not
measured.
