# Views, and statements that write

**The problem.** dbt and people who share a definition need views and `CREATE TABLE ... AS`. A view must cost what its text costs, so summaries, cached plans
and cached answers have to see through it. And it must not become a way round a row filter. [The reference](../docs/reference/statements.md) has the result.

## How a view is expanded

| | |
|---|---|
| Paste its text, or prepend it as a CTE | Not built. A CTE of the reader that has the name of one of the view's tables would capture it |
| Keep a logical plan in the catalog | Not built. It ties the catalog's format to DataFusion's, and goes stale with each changed column |
| **Keep its text, and resolve it in a scope of its own when a query is planned** | Chosen. The optimiser gets one plan, with the reader's rights on each table |

A cached plan names the views that it read, and is checked against the version of the catalog that the query pins. So a replaced view shows in the next answer,
and no message has to reach a broker.

Names are bound late, unlike in PostgreSQL, where a view follows a renamed table. dbt builds `x__dbt_tmp`, renames `x` to `x__dbt_backup`, renames the new one,
and drops the backup with `CASCADE`. In PostgreSQL that drops the views above `x` until dbt gets to them. Here they keep answering.

## Writing

`CREATE TABLE ... AS` needs a table to load into before its rows are known to be good. It makes one under a hidden name, and the commit that finishes the load
also gives the name. An aborted or timed-out load drops it. One commit with the definition and all files would have needed a second way of protecting
uploaded files from garbage collection.

There are no transactions: each statement commits. `BEGIN` and `COMMIT` are accepted, and a `ROLLBACK` after a change is an error that says what stays.
So between dbt's two renames, a reader can find no table of that name. Holding a session's renames until its `COMMIT` would close that gap, and has not been tried.

**Checks.** Generated joins are also asked through views. `testing/bugs/repro/promise_statements.py` records statements and answers while nodes are killed and paused.
The simulation has no statements.
