# An idle broker took a query's own scans for other queries

**How it showed.** A union of several large group-bys always got a 429.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each scan had a reservation of its own, which knew nothing of its query.

**Fix.** `MergeMemory` sums up each ordinary query's larger scans. A scan that is refused for its own query's memory is `too_large`, and so is
partitioned where it can be.

**Test.** The script of this name, and the tests in `broker/src/memory.rs`.

**Cost.** Scans of over 256 KiB take a lock when they grow. Not measured.
