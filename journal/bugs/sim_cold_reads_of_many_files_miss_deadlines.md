# Cold reads of many small files miss their deadlines (K50)

**How it showed.** In seeds with 24 partitions and cold rows, a query with 2 s passed its deadline long after the last fault. CI's seeds 8017, 849901 and 849997 were marked as expected to.

**Found by** the simulation.

**Cause.** The first guess was that one scan read its files one after another. A trace of 8017 and 849997 showed instead that dozens of scans were queueing for the server's 16 KiB of
`--read-through-memory`, and that each reservation took 200 to 300 ms to get. So the server's throughput was that memory, divided by how much of it a file held for how long:

- A file of 650 bytes was read by ranges. That reserved 1 KiB to plan, and then about the file's size again to read.
- Fetched ranges kept the memory for two copies after they had been put together, and all files kept theirs while their result was merged.
- A round of whole files fetched its first file alone, to learn the size of its metadata.

**Fix.** A file of up to 1 KiB is always fetched whole. Memory is given back as soon as its bytes are gone. A round's first files are opened together, as many as would fit if they were all metadata.

**Not tried.** Fetching more rounds ahead cannot help while the memory is all taken. Serving the earliest deadline first would, but a scan's request has no deadline.

| 20 seeds, chosen for 24 partitions or for earlier lateness | Before | After |
|---|--:|--:|
| Seeds that fail | 4 | 0 |
| Queries that fail, with those during faults | 3,222 | 2,189 |

Ten of those had failed at some commit, which favours any change. Of the other ten, one failed before.

**Test.** The three seeds run unmarked. Two of them fail without the fix.

**Cost.** None is known. A server that is asked for more than it can read still misses deadlines.
