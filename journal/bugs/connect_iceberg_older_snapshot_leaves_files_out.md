# An older Iceberg snapshot left files out

**How it showed.** After an interval was replaced from an older snapshot, a plain load left out the later appends, with a note.

**Found by** a reading of earlier fixes.

**Cause.** Objects of a replaced interval stay loaded, so that a correction lasts, and the markers of both snapshots are the same.

**Fix.** A replacement that shares a marker with an earlier load is of the same Iceberg table, and so is no correction. The files that it lacks lose its interval
(`withdraw_files_left_out_of` in `catalog/src/loaded_objects.rs`). One whose load has no time left is new again. If some time is left, the next load
asks for `--replace`. This is worked out at each look-up. Storing the withdrawn names with the replacement would have made each carry those of all before it.

**Test.** The script of this name, and `connect_iceberg_older_snapshot_takes_some_rows`.

**Cost.** Time is known for each load and not for each file, so a load may be refused although the file lay wholly outside the interval.
