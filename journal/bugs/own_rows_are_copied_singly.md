# A costly branch made a scan under a row filter time out

**How it showed.** The queries of `secure_reader_poisons_tuning.py` got 504, though no row took their costly branch.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A step has as many rows as its worst case allows, which was one. Under a row filter, each step also searches for the user's rows,
copies them and binds the expressions anew.

**Fix.** A step goes on with its copy for as long as the rows' worst case, less the calls and branches that they did not come to, is within a
quarter of its budget. That follows from the user's own rows alone. [The user's conditions](own_rows_are_tested_singly.md) do likewise.

Shorter searches were tried too. They made the number of steps depend on hidden rows, which showed at the limit on memory.

**Test.** That script, which cannot tell without the fix.

**Cost.** Such a step may take a quarter more than its budget.
