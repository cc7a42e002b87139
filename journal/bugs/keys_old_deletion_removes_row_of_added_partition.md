# An old deletion removed a newer row of another partition

**How it showed.** A key was deleted in one partition, and later inserted by another, which was read first. The row was lost.

**Found by** looking for siblings of `keys_deletion_overtakes_row_after_added_partition`.

**Cause.** A record without a value removed whichever row had been saved before it.

**Fix.** The same as there.

**Test.** The script of this name.

**Cost.** See there.
