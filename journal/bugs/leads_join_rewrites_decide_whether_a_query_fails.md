# A condition outside a WITH query may meet the rows that it leaves out

**How it showed.** `WITH kept AS (... WHERE user_id NOT IN (...)) SELECT id FROM kept WHERE 100 / (id - 2) > 1` failed on the division, in a
row that `kept` does not have. With `IN` it failed only if `join_rewrites` was off.

**Found by** the independent search for bugs at 92073b48.

**Why it is no bug.** A condition guards those after it in its own clause. Across queries SQL promises no order, and PostgreSQL too moves a
condition into a subquery. Baton must, or a window of time would not reach the table below a view. The error names the remedy, `NULLIF`, and
no plan gives a wrong answer. With `join_rewrites`, the filter on the subquery's keys merely happens to remove the row first.
