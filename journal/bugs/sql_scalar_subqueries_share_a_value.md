# Two scalar subqueries gave one value

**How it showed.** `SELECT (SELECT MIN(x) FROM t), (SELECT MAX(x) FROM t)` gave the minimum twice.

**Found by** the search for bugs at 665e1bf.

**Cause.** DataFusion compares scans by their names and columns, and computes equal subqueries once. Our scans of one table differed only in their
source.

**Fix.** Each scan of a plan has a name of its own. Our functions were checked too: each compares all its state, such as its zone.

**Test.** The script, `crates/sql/tests/sql/cases/plans.txt`, and the family `relational` of `scripts/check-queries`.

**Cost.** `EXPLAIN` can show the columns of a later scan as `#1.events.c0`.
