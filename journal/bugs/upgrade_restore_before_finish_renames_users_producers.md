# After a restore, a user's repeat counted twice because of another user's drop

**How it showed.** A user was created after a backup, and after another user had come and gone. After a restore it was created again, and the
repeat of its append counted twice. No release had this bug.

**Found by** a review of [the fix for users of one name](secure_new_user_inherits_producers.md).

**Cause.** A user's name in the log included the number of all users that had been dropped, which a restore takes back.

**Fix.** It includes only the number of dropped users of its own name.

**Test.** `testing/bugs/repro/upgrade_restore_before_finish_renames_users_producers.py`, which needs an older binary, and
`a_users_generation_counts_only_the_dropped_users_of_its_name`.

**Cost.** The catalog keeps up to 10,000 names of dropped users. A user that itself was dropped and created again after the backup must be so again
after the restore, once the upgrade is finished. Otherwise its repeats count twice.
