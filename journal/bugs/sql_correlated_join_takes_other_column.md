# A correlated join read the other table's column

**How it showed.** `EXISTS (SELECT 1 FROM o JOIN u ON ... WHERE u.id = x.id)` compared `o.id`.

**Found by** the search for bugs at 665e1bf.

**Cause.** DataFusion moves the condition above an alias, and finds its columns there by their bare names.

**Fix.** Subqueries become joins by rules of our own (`optimizer/decorrelate.rs`), in place of four of DataFusion's. A subquery's columns are renamed
by position before it is joined, and a form that the rules do not know is refused by name.

**Test.** The script, `crates/sql/tests/sql/cases/subqueries.txt`, and the family `relational` of `scripts/check-queries`.

**Cost.** Not measured.
