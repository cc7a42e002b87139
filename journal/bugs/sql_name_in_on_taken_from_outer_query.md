# A bare name in a subquery's ON was read from the outer query

**How it showed.** That happened to a name which two of its tables share, if the `ON` was within brackets, a table that is joined
later had the name too, or the name was ambiguous. It came with the planner's fixes, and 0.3.0 refused these queries.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only the outermost joins were visited, and their names were resolved among the columns of the whole `FROM`.

**Fix.** Every `ON` is visited, and its names are resolved among the tables that its own join has (`qualify_joins`). An ambiguous
one is refused. Brackets with an alias are not entered, but may have no `USING`.

See [sql_ambiguous_name_in_aliased_join](sql_ambiguous_name_in_aliased_join.md) for that.

**Test.** `testing/bugs/cases/sql_name_in_on_taken_from_outer_query.yaml`.

**Cost.** None measured.
