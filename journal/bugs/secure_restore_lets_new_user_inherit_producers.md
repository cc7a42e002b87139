# After a restore, a new user can inherit a dropped one's producers

**How it showed.** A user came and went after a backup. After its restore, a new user of that name got a 200 for appends that were not stored.

**Found by** a tester of the fix for [upgrade_restore_before_finish_renames_users_producers](upgrade_restore_before_finish_renames_users_producers.md).

**Cause.** The count that tells users of one name apart goes back with the catalog, and the log's receipts do not.

**Tried.** The log took an append for a repeat only if it had the same count and checksum. That closed this bug, and was undone: it broke promise E4 in
plain use. A client that builds its lines anew for a repeat, as the audit's `lost_log.py` does, got a 400, though the documents say that events are not compared.

**Fix.** Each user has a mark of 32 bits, from its first token, and the ids of its receipts carry it. A receipt with the same mark is a repeat, and nothing
is compared. One that differs only in the mark is from a namesake that a restore has forgotten. That may be the same client, created again, so the same
events get the first reply. Other events are refused, as they are for a receipt from before the upgrade.

**Test.** The script, and `only_the_same_events_repeat_the_append_of_a_namesake_that_a_restore_has_forgotten`.

**Cost.** A user who was created after a backup, and again after its restore, gets a 400 for the repeat of an earlier append whose lines it has built anew.
The log keeps a checksum for every receipt, which adds up to about 12 MB to its snapshot. `User` and `AppendLog` each have one more field in format 8.
