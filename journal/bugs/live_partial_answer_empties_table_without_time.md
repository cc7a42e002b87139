# A partial answer read a table without a time as empty

**How it showed.** Rows outside the missing time lost their labels, vanished or appeared.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Missing time is left out of every table, and it included the hidden time of 0.

**Fix.** `Pinned::reader` leaves such a table out only if all time is missing.

**Test.** The script of this name.

**Cost.** None.
