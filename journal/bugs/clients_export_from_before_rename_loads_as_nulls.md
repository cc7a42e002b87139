# An export from before a rename loaded as nulls

**How it showed.** The renamed column was empty, without a note.

**Found by** an independent test of the loads.

**Cause.** With `--holds rows` it read only its present name.

**Fix.** A load is refused if a column's field is absent while the file has an unread field with one of the column's former names.

**Test.** The script of this name.

**Cost.** Not measured.
