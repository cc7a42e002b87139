# pydruid's search filter was refused

**How it showed.** It got a 400.

**Found by** the independent search for bugs at 92073b48.

**Cause.** pydruid writes `caseSensitive` as a string.

**Fix.** That flag is read as leniently as the others.

**Test.** The script of this name.

**Cost.** Not measured.
