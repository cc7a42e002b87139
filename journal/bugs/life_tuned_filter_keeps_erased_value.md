# An erased value stayed in the filter of a summary that tuning chose

**How it showed.** By reading. A summary for a column's busiest values lists them, and stayed for as long as queries used it.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Deletions did not look at definitions.

**Fix.** From format 8 on, a deletion drops the chosen summaries that list a value which it lists for the same expression. Days that were
rolled up with `keep.tuned` keep theirs, since it may be their only answer.

**Test.** `a_summary_that_tuning_chose_does_not_keep_an_erased_value_in_its_filter`.

**Cost.** The summary's queries are slower until tuning has chosen another.
