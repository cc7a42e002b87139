# A quiet Kafka partition keeps its ids

**How it showed.** The hashes of erased events stay in deep storage until further records come. So do those of replaced rows.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only records move the time of a partition.

**Fix.** Open. Two attempts removed the hashes, and were undone for worse bugs:

1. Forgetting by measured time gave `keys_quiet_partition_lets_delayed_repeat_through`.
2. A quiet partition forgot its ids only after a deletion, and then rejected records with a stamp that a repeat of them could have. That gave
   `keys_one_late_stamp_has_backfill_rejected` and `keys_replay_of_rejected_retry_brings_erased_back`, and it missed replacements.

Without the hash, nothing tells a delayed retry from a new event with the same stamp. Removing `dedupe` and adding it again deletes the hashes.

**Test.** The script of this name, which is expected to fail.

**Cost.** None.
