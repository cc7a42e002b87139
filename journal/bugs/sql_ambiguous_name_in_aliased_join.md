# An ambiguous name in a join with an alias was read from the outer query

**How it showed.** `EXISTS (SELECT 1 FROM (u JOIN w ON id = 2) g)` compared the outer `id`, though `u` and `w` both have one.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The columns inside such brackets were not noted, so their names were not checked.

**Fix.** The inner join gets a label of its own, and the names in its `ON` are resolved among its own columns.

**Test.** `testing/bugs/cases/sql_ambiguous_name_in_aliased_join.yaml`, and `crates/sql/tests/sql/cases/subqueries.txt`.

**Cost.** Such a query is refused.
