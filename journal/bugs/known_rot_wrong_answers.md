# A bit that rotted in a server's copy gave wrong answers

**How it showed.** After one bit flipped, a sum was wrong and marked exact. It stayed so in the cache, in an asynchronous result and in an export.

**Found by** the search for bugs at 665e1bf.

**Cause.** A scan trusted a column after its first check. The next check came only after the reply.

**Fix.** A scan checks the chunks that it has read before its result counts: see [rot](../rot.md). The later rechecks are gone, from
servers and brokers. The new test also found that rot in the lengths of a dictionary's symbols made the decoder write outside its
buffer. Those lengths are now kept in memory.

**Test.** The script; `scan/tests/generated/rot.rs`, in which random bytes rot under generated scans; `server/tests/disk/main.rs`.

**Cost.** [Measured](../rot.md). A server keeps 0.05% of the bytes of its open columns in memory, which no budget counts. No format changes.
During an upgrade, servers of earlier releases are asked to check whole columns for each scan.
