# An older Iceberg snapshot took some rows of later appends

**How it showed.** January was replaced from the first snapshot, and the next load left out a later append of January, whose load also had February.

**Found by** the fixing of `connect_iceberg_older_snapshot_leaves_files_out`.

**Cause.** The same as [there](connect_iceberg_older_snapshot_leaves_files_out.md).

**Fix.** The load is refused until `--replace`, since adding the files again could count rows twice.

**Test.** The script of this name.

**Cost.** See there.
