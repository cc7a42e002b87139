# A column is filled from a field of another spelling

**How it showed.** `E` was stored in `e` where an event lacked `e`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Since 0.4.0, a missing field may be spelled otherwise, and a record's rows must not depend on other records.

**Fix.** None yet. Sparing tables from before 0.4.0 would silently empty those that have relied on the rule since, and the catalog does not
tell the two apart. Declaring a column for `E` too, which need not be stored, avoids it.

**Test.** The script of this name.

**Cost.** None.
