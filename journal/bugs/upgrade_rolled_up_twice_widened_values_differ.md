# Rolled-up days keep both `5` and `5.0` in a column that 0.3.0 widened twice

**How it showed.** As in [the bug that it is the rest of](upgrade_twice_widened_values_differ.md), in a table whose rolled-up days have a
summary that reads the column.

**Found by** a review of that fix.

**Cause.** The summary was built from the values as 0.3.0 read them. Such a day has one cell for the long 5 and the string `'5'`, and no rows.

**Options.** Only the last was built.

- Rewrite the cells `5` to `5.0`, or the reverse. Either is wrong for rows that had that very string, and no sketch of distinct values can be rewritten.
- Keep the old reading for the whole column, as 0.3.1 did. That is silently wrong, also for raw days.
- Read raw days rightly, and refuse rolled-up ones. We had turned that down, since it would have lost the only copy of their data.
  That reason went when kept summaries got texts of their own.

**Fix.** `baton upgrade finish` updates the table so that the column is cast in steps, if it has had both longs and doubles. Raw days then give
one group. Rolled-up days give `rows_gone`, which quotes the query that reads them as they are. If
[a row filter reads the column](upgrade_finish_changes_values_under_row_filter.md), the command fails, and says to revoke the grant and repeat it.

At first that error never arrived. The command sends an `Idempotency-Key`, and the receipt of the commit that raised the format took the place of the later
refusal. Now only the last commit of the request has the receipt.

**Test.** Both scripts, with the real 0.3.0. Both failed before the fix.

**Cost.** A dashboard that reads such a column over rolled-up days needs an edit. Until the finish, the column reads as before.
