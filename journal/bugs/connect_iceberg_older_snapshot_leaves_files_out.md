# An older Iceberg snapshot leaves files out

**How it showed.** After an interval was replaced from an older snapshot, a plain load leaves out the later appends, with a note.

**Found by** a reading of earlier fixes.

**Cause.** Objects of a replaced interval stay loaded, as the guide says, and the markers of both snapshots are the same.

**Fix.** Open. None has been tried. `--replace` from the newest snapshot brings the rows back.

**Test.** The script of this name.

**Cost.** None so far.
