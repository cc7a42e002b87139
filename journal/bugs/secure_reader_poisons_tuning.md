# A reader made tuning choose a costly summary

**How it showed.** After a few queries by a user with a row filter, other tables' deletions were no longer purged.

**Found by** the search for bugs at 665e1bf.

**Cause.** Tuning measured the summary's key on recent rows, for which the reader had made it cheap.

**Fix.** Tuning chooses no summary or copy whose functions could take over 0.2 ms for a row with strings of 100 bytes, in any branch. What
is costly on longer strings meets [the limits on jobs](secure_summary_blocks_all_jobs.md).

**Test.** `the_worst_cost_of_a_row_includes_the_branches_that_few_rows_take`. The script, which also needs
[the fix for its queries' time](own_rows_are_copied_singly.md).

**Cost.** Such a summary has to be declared in the table file.
