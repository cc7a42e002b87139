# A quiet Kafka partition kept its ids

**How it showed.** The hashes of erased events stayed in deep storage until further records came.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only records move the time of a partition.

**Fix.** Forgetting by measured time alone was undone, since it gave `keys_quiet_partition_lets_delayed_repeat_through`. Now a quiet partition forgets
its ids only if the table has had a deletion since they were stored, and it notes which stamps a repeat of them could have. A record with such a stamp
cannot be judged, and is rejected. Storing it could bring an erased event back, and dropping it could lose a true one.

**Test.** The script of this name.

**Cost.** After a deletion and a pause of 1.25 times `within` and `--pack-lifetime`, records from before that pause, and from its first `within`, must
be replayed. It needs format 10.
