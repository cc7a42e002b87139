# A moving aggregate was taken to be sorted

**How it showed.** `ORDER BY` on a moving `COUNT`, `MIN` or `MAX` was skipped, and `GROUP BY` on it repeated groups.

**Found by** the search for bugs at 665e1bf.

**Cause.** DataFusion infers an order for a window's result, and gets partitions, directions and nulls wrong.

**Fix.** No operator knows anything about its input's order or constants: each reads through `Opaque` (`optimizer/physical.rs`), and is given a sort
wherever it needs one. Of DataFusion's physical rules only two are left, which choose a join's sides and merge the two halves of an aggregate.

**Test.** The script, `crates/sql/tests/sql/cases/plans.txt`, and the family `relational` of `scripts/check-queries`.

**Cost.** Rows that are in order already are sorted again, as for an `ORDER BY` that repeats a window's. A `LIMIT` no longer shortens the sort below a
window. Not measured.
