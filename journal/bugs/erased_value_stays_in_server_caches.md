# An erased value could stay in a server's memory for good

**How it showed.** By reading: the list of places in the guide to erasure left out a server's caches.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The cache of ranges on disk dropped them after an hour. Those in memory, of ranges, of whole files that were read through and of
the strings that scans grouped by, dropped entries only for lack of room. No query could read the values there.

**Fix.** A server empties the three each hour, and the guide lists them.

**Test.** `server/tests/disk/main.rs`, for ranges and whole files. Nothing outside the process shows the strings.

**Cost.** These caches start cold once an hour; not measured.
