# The repeat of a recent routed append was refused

**How it showed.** With 40 partitions, a repeat got a 400 after about 6,500 later appends.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The log keeps 262,144 ranges, and refused an append whose ranges it had forgotten, although it knew that it was made.

**Fix.** Such a repeat gets a 200 with its `logged_at` and an empty list of partitions. Keeping all ranges could take gigabytes, in each
snapshot too.

**Test.** The script of this name, and a test in `receipts.rs`.

**Cost.** About 14 bytes more for each receipt in a snapshot.
