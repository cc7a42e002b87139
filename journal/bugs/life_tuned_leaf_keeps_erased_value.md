# Days rolled up with keep.tuned kept an erased value

**How it showed.** After a person had been deleted, the rewritten leaf still had their id, in the definition of a summary that tuning had
chosen.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A deletion dropped such a summary from the table, but not from the lists of rolled-up days. And a summary that a forgetting had
dropped stayed in the leaves that had no matching cell.

**Fix.** The deletion is refused unless it allows `drop_summaries`, since those days lose for good what only that summary answers. Every
leaf with a summary that its days no longer list is rewritten.

**Test.** `testing/bugs/repro/life_tuned_leaf_keeps_erased_value.py`, and
`a_rolled_up_day_loses_a_choice_that_lists_a_deleted_value_but_only_by_consent`.

**Cost.** A new refusal, from format 8 on. If that summary is the only one that counts all rows, those days can only be deleted whole. More
leaves are rewritten after a drop; not measured.
