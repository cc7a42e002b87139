# After a restore, a new user can inherit a dropped one's producers (open)

**How it showed.** A user came and went after a backup. After its restore, a new user of that name got a 200 for appends that were not stored.

**Found by** a tester of the fix for [upgrade_restore_before_finish_renames_users_producers](upgrade_restore_before_finish_renames_users_producers.md).

**Cause.** The count that tells users of one name apart goes back with the catalog, and the log's receipts do not.

**Tried.** The log took an append for a repeat only if it had the same count and checksum. That closed this bug, and was undone: it broke promise E4 in
plain use. A client that builds its lines anew for a repeat, as the audit's `lost_log.py` does, got a 400, though the documents say that events are not compared.

**Left to try.** Compare the events only for a user who was created after a takeover, and for a receipt from before it.

**Test.** The script, which is expected to fail.

**Cost.** None.
