# Tasks side by side spilled beyond --spill-disk

**How it showed.** Three windows put far more on a server's disk than the limit.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each task got the whole limit.

**Fix.** A task gets the share of the disk that it has of the memory for tasks. One that fills it starts again with more of both, as for lack of
memory. The rows that wait between stages still have an allowance of their own, of the same size.

**Test.** The script of this name.

**Cost.** A task that spills over half of the limit runs twice. Not measured.
