# Days rolled up with keep.tuned keep an erased value (open)

**How it showed.** After a person had been deleted, the rewritten leaf still had their id, in the definition of a summary that tuning had
chosen.

**Cause.** A deletion drops such a summary from the table, but not from the lists of rolled-up days.

**Fix.** None yet, and none has been tried. Dropping it from those lists would lose for good what only it answers, so that needs the
sender's consent, as `drop_summaries` gives it for a forgetting.

**Test.** `testing/bugs/repro/life_tuned_leaf_keeps_erased_value.py`, which is expected to fail.

**Cost.** None.
