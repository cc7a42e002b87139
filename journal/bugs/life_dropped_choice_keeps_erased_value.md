# The note about a summary that tuning gave up kept an erased value

**How it showed.** Tuning chose a summary with a person's address in its filter, and gave it up. After her erasure, `sys.tuning` and the catalog had
the address for another day.

**Found by** a tester who searched all files for erased bytes.

**Cause.** A deletion [drops the chosen summaries that list its values](life_tuned_leaf_keeps_erased_value.md), but left the notes about former ones.

**Fix.** A deletion with a condition clears the text of all those notes. Their ids stay, so the summaries are still not made again for a day.

**Test.** `testing/bugs/repro/life_dropped_choice_keeps_erased_value.py`.

**Cost.** After such a deletion, `sys.tuning` says why a summary was dropped, but not which.
