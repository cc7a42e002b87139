# Many LIKE patterns were refused for memory

**How it showed.** A count with 1,000 patterns failed once one URL had 322 bytes.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each pattern had a buffer of its own for a chunk of decoded values.

**Fix.** The patterns of a thread share one buffer, which is counted once. Lowering the estimate alone was turned down, since it would no
longer bound the memory.

**Test.** The script of this name.

**Cost.** Each scanning thread may keep 1 MiB between scans. Speed not measured.
