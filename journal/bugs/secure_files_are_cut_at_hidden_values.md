# Where files are cut tells of hidden values

**How it showed.** A user with three rows got a sum of 1e16 if the hidden addresses began with `a`, and 1.0000000000000002e16 if with `m`.
Which of two errors a query met differed too.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Rows of one file are computed together, and files are cut along the sort key at values that follow from all rows.

**Narrowed.** A search needs cuts that are made anew around the writer's rows. Once a table has a row filter, a merge takes no more than
fits in one file, and so cuts nothing. Dense days are sharded only if every row filter names one value of the first sort column.

**Fix.** A [tenant column](../tenants.md), which tuning finds from the script's grant. The files that one job or load had cut apart are rewritten together, and cut
between tenants. The script now makes sure that the cuts come before the grant, and waits for that rewrite.

**What stays.** [Sums and the order of rows no longer show cuts](secure_cuts_show_until_the_rewrite.md), but [errors do](secure_cuts_show_in_exports_and_errors.md). Under a row filter that does not name one tenant, cuts from before the grant stay. So do those of a load or a rewrite whose time
bucket has more rows than a file (`Split::cut`). Each tells of one place among the user's own values.

- To undo them, rows must be dealt out afresh. A hash of the key or of the row's number still follows from the values, since the inputs are
  sorted, so that takes a secret, and a rewrite of the table at each first grant.
- Round values for the cuts, such as short prefixes, do not stop a writer who puts many rows of its own near a cut.
- A reply that does not depend on which rows share a file needs all of the user's rows in one place and one order, for every query.

**Test.** The script, and `under_a_row_filter_no_job_cuts_files_at_hidden_values` in `coordinator/tests/upkeep.rs`.

**Cost.** In such a table, a look-up in a dense day reads all of its files, and merges are half as large. Not measured.
