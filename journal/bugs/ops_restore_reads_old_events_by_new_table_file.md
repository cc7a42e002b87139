# Restore reads old events by new table file

**How it showed.** The guide applied a table's present file to all events since the backup, so those from before a change of `as`, `from` or `where`
came back with other values.

**Found by** an independent test of the operator's tools.

**Cause.** Nothing outside the lost catalog had the offsets at which a definition began.

**Fix.** The coordinator logs each update with its offsets and its file, and the guide repeats it under `baton table hold`. For a day after a
takeover, an update that reads records in another way is refused while the table has unread events and is not held.

**Test.** The script of this name for the refusal, and ops_restore_repeats_updates_at_their_offsets for the guide.

**Cost.** Table files are in the coordinators' logs, with their credentials hidden. The refusal can meet an update that is no repeat.
