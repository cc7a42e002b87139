# An outer table could not have an inner column's name

**How it showed.** `cost.id` in a subquery was refused with "Cannot access field" if that had a column `cost`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** DataFusion takes a name of two parts for a field of a column before it looks at the outer query.

**Fix.** `sql/src/resolve/scopes.rs` knows the relations of each scope, and writes a reference to an outer one with three parts, which can
only be a table's column.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** Planning only. Not measured.
