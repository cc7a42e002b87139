# A quiet Kafka partition forgot ids that a delayed repeat still needed

**How it showed.** A batch that was sent again with its first timestamps counted twice live, and once as a backlog. This came with the fix
of `keys_quiet_partition_keeps_ids`.

**Found by** an independent test of the fixes to `dedupe`.

**Cause.** Ids expired by measured time, though the log's time had not moved.

**Fix.** That is undone for topics that are read. To recognise a repeat with any delay, and to forget ids by a deadline, exclude each other,
and a wrong count is the worse.

**Test.** The script of this name.

**Cost.** A quiet Kafka partition keeps the hashes of its ids, as in 0.4.0: see `keys_quiet_topic_keeps_ids`.
