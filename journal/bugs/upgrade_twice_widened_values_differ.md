# A column that 0.3.0 widened twice had both `5` and `5.0`

**How it showed.** A `long` became a `double` and then a `string` before the upgrade was finished. The number 5 read as `5` in the oldest
rows and as `5.0` in later ones, so `GROUP BY` gave two groups.

**Found by** a review of [the fix for unreadable catalogs](upgrade_twice_widened_column.md).

**Cause.** That release casts each stored column straight to the newest type.

**Fix.** The commit that finishes the upgrade updates such a table, so that the column and its declared summaries are cast in steps.
Earlier commits keep their effect. Stored deletions keep their expressions, and so their rows. Like a widening, this cannot be
done to a column that rolled-up days use, [which stays open](upgrade_rolled_up_twice_widened_values_differ.md), or
[that a row filter reads](upgrade_finish_changes_values_under_row_filter.md).

**Test.** The script, and two tests in `catalog/tests/columns.rs`.

**Cost.** The oldest values change once, from `5` to `5.0`, so a new query or deletion of `v = '5'` no longer reaches them. The changelog says
so. The column's summaries are built again, and the table's loads that are under way are abandoned.
