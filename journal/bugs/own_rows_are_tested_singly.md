# A costly branch in a condition made a scan under a row filter time out

**How it showed.** `WHERE CASE WHEN k = 0 THEN n % 3 ELSE <costly> END = 1` got 504 on three million rows, though no row took the costly
branch. Before a user's rows were copied, it took 1.4 s. The same happened where `AND`, `OR` or an aggregate's `FILTER` kept all
rows from a costly call.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** [A step went on with its copy](own_rows_are_copied_singly.md) only to add rows, and not to test them. And it knew only of the
time that a `CASE` had spared.

**Fix.** Both go on in the same way, in `while_cheap`. Calls and branches now count the rows that come to them, whatever kept the others away.

**Test.** `a_costly_branch_that_no_row_takes_does_not_have_each_row_copied_alone`.

**Cost.** Such a step may take half as much again as its budget.
