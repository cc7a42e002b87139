# An empty object hid its folder

**How it showed.** The load stored nothing, with status 0.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Any object with the address ended the search.

**Fix.** An empty one does so only if no folder of its name has files.

**Test.** The script of this name.

**Cost.** Not measured.
