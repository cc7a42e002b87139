# A quiet Kafka partition keeps its ids

**How it showed.** The hashes of erased events stay in deep storage until further records come.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only records move the time of a partition.

**Fix.** Open. Forgetting by measured time worked, and was undone, since it gave `keys_quiet_partition_lets_delayed_repeat_through`.
Removing `dedupe` and adding it again deletes the hashes.

**Test.** The script of this name, which is expected to fail.

**Cost.** None.
