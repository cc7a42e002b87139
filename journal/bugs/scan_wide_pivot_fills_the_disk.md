# A wide pivot filled the disk

**How it showed.** 20,000 groups of 200 sums spilled over 2 GiB for four million rows, and the query was `too_large`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A thread's table held few of the wide groups, so nearly each row was written out as a group with 200 totals, all but two of them
empty.

**Fix.** Such a run is compressed before it goes to disk, chunk by chunk, in `scan/src/partitioned/runs.rs`. A row then takes about the room
of the totals that it has, as in any group-by that spills. A trial on 8 KiB decides. Counting zeros was tried first, and missed these runs,
since half of a small chunk is the headers of its totals. Merging runs during the scan was turned down: it would read and write them again
and again.

**Test.** The script of this name.

**Cost.** None for runs that stay in memory. The others pay the trial. Sparse ones still travel between nodes at their full size. Speed not
measured.
