# UNPIVOT dropped its subquery's order

**How it showed.** A `LIMIT` above it gave the first rows in place of the last.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It is planned as a join, below which a sort is removed.

**Fix.** It numbers ordered rows before the join, and sorts by that number and the column's place after it, as `LOOKUP` does.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** A sort, if the subquery has an order. Not measured.
