# A refusal told a table's admin another user's name and row filter

**How it showed.** The admin of one table, who may not list the users, dropped a column that a row filter reads. The refusal quoted the user and
the filter. So did those of a widening and of a forgetting, and their dry runs.

**Found by** a review of the fix for [secure_forgotten_rows_pass_row_filter](secure_forgotten_rows_pass_row_filter.md).

**Cause.** The catalog's rules do not know who asks, and named the grant that stood in the way.

**Fix.** They say only that there is such a grant. That much cannot be hidden while the change is refused.

**Test.** The script.

**Cost.** The cluster's admins look the grant up with `baton user list`.
