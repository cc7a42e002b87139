# A half-copied file counted twice

**How it showed.** `b.json._COPYING_` was loaded, and then `b.json`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the start of a name could hide a file.

**Fix.** A folder leaves out the usual endings of unfinished files, and a note says so.

**Test.** The script of this name.

**Cost.** Not measured.
