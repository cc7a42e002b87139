# The log kept released events

**How it showed.** A dropped table's events stayed on the log's disk for as long as another table had an event in the same file.

**Found by** the search for bugs at 665e1bf.

**Cause.** Only whole files were deleted.

**Fix.** 15 s after the first release from a file, what is still needed of it is copied to new groups, in the order of the
partitions (`log/src/builtin/compaction.rs`). Their heads list the moved batches, so recovery needs no snapshot of them. On a full
disk the reserve's room takes the first copy. A partition also goes on releasing while it is slowed, or stopped for a gap.

**Test.** The script, `released_events_leave_...` and `dropping_a_table_frees_a_full_disk_...` in
`crates/log/tests/logs/builtin.rs`.

**Cost.** Format 8. Events that outlive their neighbours are written again, mostly once. Not measured. The events of a table that
a restore has undone still stay, since the restore may itself be taken back.
