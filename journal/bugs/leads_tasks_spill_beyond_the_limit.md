# Tasks side by side spilled beyond --spill-disk

**How it showed.** Three windows put far more on a server's disk than the limit.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each task got the whole limit, and so did the rows that wait between stages.

**Fix.** A task gets the share of the disk that it has of the memory for tasks. That alone still let 209 MiB through a limit of 114. So its files also
count in the allowance of the waiting rows, 32 MiB ahead of their size. A task that finds no room starts again alone, and is then `too_large`.

**Test.** The script of this name.

**Cost.** A task that spills over half of the limit runs twice. Not measured.
