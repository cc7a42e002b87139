# Elections put off the end of a rollback window

**How it showed.** With a leader's restart every 11 s, a window of 15 s never ended, and held an erasure up.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the leader's memory had the time at which it first saw a replacement.

**Fix.** Each tick of a table's clock adds its measured time to the ages of the open replacements, as it does for rejected events. The clock is
committed every minute, or eight times in a shorter window. The wall clock of the tombstone was turned down, since a wrong clock would end windows
early.

**Test.** The script of this name.

**Cost.** One commit a minute while a window is open. A term that is shorter than that counts for nothing.
