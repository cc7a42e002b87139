# Each request of a load fails in turn

**How it showed.** It did not. This is a check that no failed read is left which a load takes for an answer, as [two were](connect_throttled_read_stores_null_marker.md).

**Found by** nobody. It was written for the class of those bugs.

**Fix.** None was needed.

**Test.** The script of this name.

**Cost.** It runs for about 40 s.
