# A cached panel kept failing on a deleted event

**How it showed.** The same query without the cache was answered.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The cache reads appended rows without tombstones and subtracts the erased ones afterwards, so the panel's expression met the deleted row.

**Fix.** If an update that subtracts fails on its rows, the window is cleared and read as an uncached query would be. Never subtracting for scans that
can fail was turned down, since every panel with arithmetic would be read anew after each deletion.

**Test.** The script of this name.

**Cost.** One wasted read for a panel that truly fails.
