# A deletion overtakes its row after a partition is added

**How it showed.** A topic gained a partition while its table was behind. Records without a value in the new partition were saved before their rows,
which then stayed.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Such a record has no version, and Kafka has no order between partitions.

**It is open.** Two fixes were turned down. Remembering the deletion of an unseen key would remove a row that is truly inserted later, as in every
compacted topic that is read from its start. Holding a new partition back until the others have caught up does nothing for a table that is made
afterwards. A deletion that meets `deleted` has a version, and is right in any order.
