# The repeat of an INSERT hid that its source was stale

**How it showed.** The first reply named the table, and the repeat did not.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The receipt had only the rows and the note.

**Fix.** It has the stale tables too.

**Test.** The script of this name.

**Cost.** About 100 bytes of receipt for each stale table.
