# A quiet Kafka partition did not know its topic

**How it showed.** Before its first event, a partition read on in a recreated topic, in another cluster, or past what the
retention had taken. A partition that only the wrong cluster had was added and read.

**Found by** the search for bugs at 665e1bf.

**Cause.** Only a checkpoint recorded the topic's id, and a partition without one skipped by itself.

**Fix.** The commit that adds partitions also says which topic they belong to (`TableOp::Identify`), and where they begin
(`coordinator/src/partitions/topics.rs`). With a `start`, the broker records the id beside the offsets. Partitions that come later
begin at 0. Another topic adds none until an operator has skipped to it. Quiet partitions of older tables are identified when the
upgrade is finished.

**Test.** The script, and the tests in `topics.rs`.

**Cost.** Format 8. One more question to Kafka when a topic is added. A new table on a topic whose retention moves before the
first read now stops, where it skipped.
