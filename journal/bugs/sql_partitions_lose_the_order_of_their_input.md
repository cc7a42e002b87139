# Partitions lost the order of their input

**How it showed.** Over `UNNEST`, `ROW_NUMBER() OVER (PARTITION BY id)` gave the elements' places in stages, and other numbers on the broker.

**Found by** a test of the fix for uses of a `WITH` query with lists.

**Cause.** DataFusion sorts the rows by their partitions, and its sort is not stable.

**Fix.** Where a list or a subquery gives the rows an order, and such a window has none, they are numbered, and it goes by that number.

**Test.** The script of this name.

**Cost.** A numbering on one core, which outer conditions do not pass. A second window of the same `SELECT` sees the order that the first has left.
