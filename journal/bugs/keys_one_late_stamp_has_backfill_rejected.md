# One late stamp had a backfill rejected

**How it showed.** After one late record and a deletion, a quiet Kafka partition rejected all 1,440 new events of a backfill from the week before.

**Found by** an independent test of the second attempt at `keys_quiet_topic_keeps_ids`. No release had it.

**Cause.** That attempt forgot the partition's ids, and rejected every stamp that a repeat could have. After a late record, those began in 1970.

**Fix.** The attempt is undone. The partition keeps its ids, and rejects no record for its stamp.

**Test.** The script of this name.

**Cost.** `keys_quiet_topic_keeps_ids` is open.
