# Restore repeats updates at their offsets

**How it showed.** No steps of a restore gave the rows of a table that had dropped a column and added it again since the backup, or had been created
at `latest`.

**Found by** looking for siblings of the other bugs of the restore.

**Cause.** The guide knew only a table's last file.

**Fix.** See ops_restore_reads_old_events_by_new_table_file and ops_restore_skips_events_of_added_topic.

**Test.** The script of this name.

**Cost.** None beyond theirs.
