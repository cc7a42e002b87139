# A replacement from before `upgrade finish` held up an erasure

**How it showed.** Erased rows that had been streamed into its interval stayed in their files for as long as it was open.

**Found by** a review of [the fix for other replacements](life_open_replacement_holds_up_erasure.md).

**Cause.** Only format 8 can purge a seal. The planner told that format by whether the replacement knew when it began.

**Fix.** It goes by the cluster's format.

**Test.** `testing/bugs/repro/upgrade_earlier_replacement_holds_up_erasure.py`, which needs an older binary, and
`a_seal_under_a_replacement_from_before_the_upgrade_is_purged_once_that_is_finished`.

**Cost.** None.
