# A new user inherited the producers of a dropped user of its name

**How it showed.** A user was dropped and created again. Its first append as `backfill`, with sequence 0, got the earlier user's offsets and was not stored.

**Found by** a review of the producers that belong to users.

**Cause.** The log knew a user by its name alone.

**Fix.** The catalog counts the dropped users of each name, and a new user keeps that count. Brokers add it to the name that they give the log. A new token
leaves it as it is. A random id was turned down: a user that is created again after a restore would get another, and its repeats would count twice.

**Test.** The script.

**Cost.** Two fields of format 8, which are zero until a user is dropped after the upgrade. An append that is repeated across the drop and creation of its
user counts twice, as does one that is repeated after a restore if the drops of users of that name were not made again.
At first all names shared one count, which was [a bug](upgrade_restore_before_finish_renames_users_producers.md).
