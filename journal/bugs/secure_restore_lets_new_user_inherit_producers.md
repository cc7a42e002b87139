# After a restore, a new user inherited a dropped one's producers

**How it showed.** A user came and went after a backup. After its restore, a new user of that name got a 200 for appends that were not stored.

**Found by** a review of the fix for [upgrade_restore_before_finish_renames_users_producers](upgrade_restore_before_finish_renames_users_producers.md).

**Cause.** The count that tells users of one name apart goes back with the catalog, and the log's receipts do not.

**Fix.** That of [secure_other_events_pass_for_a_repeat](secure_other_events_pass_for_a_repeat.md): only the same events are a repeat.

**Test.** The script.

**Cost.** Such a user's append is refused, and must be sent under another producer's name.
