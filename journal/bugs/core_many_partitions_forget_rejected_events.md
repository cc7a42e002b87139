# Rejected events were forgotten if many partitions rejected

**How it showed.** A thousand partitions rejected for half a minute, and a replay brought back only the newest events.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A table kept at most 10,000 files of them, and merging took 1,000 files in two seconds.

**Fix.** From format 10 on, only the documented 1 GiB and seven days bound them. Up to 16 merges run at once, which keeps the catalog small. Refusing
checkpoints at the limit was turned down, since it would hold up sound events.

**Test.** The script of this name.

**Cost.** Up to 64 MiB of files are merged at once on the coordinator, in place of 4 MiB.
