# A file of many months failed on the servers

**How it showed.** Its part's change exceeded 1 MiB.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each month's segment carried the ranges of all its columns.

**Fix.** A part carries only their union, which is all that the catalog keeps. That leaves room for thousands of months in a part.

**Test.** The script of this name.

**Cost.** None.
