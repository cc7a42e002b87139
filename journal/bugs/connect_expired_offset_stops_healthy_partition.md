# An expired offset stopped a healthy partition

**How it showed.** An ingester was down for longer than Kafka keeps committed offsets, as it seems after the restore of an old backup, and retention had cut the topic.
The partition stopped as if Kafka had been restored. No release had this.

**Found by** the fixing of `core_expired_offset_stops_removed_topic`.

**Cause.** Any offset that was gone counted as the sign of a restore.

**Fix.** The catalog records when an offset was committed, and for an idle partition does so again every six hours. One that is gone after `offsets.retention.minutes` tells
nothing, since a healthy Kafka would have dropped it too. One that is lower, or gone sooner, counts as before.

**Test.** The script of this name.

**Cost.** A restore of Kafka during so long an outage is seen only by the digests and landmarks, as in 0.4.0. So is one beside an idle partition, if Kafka keeps offsets for less than six hours
and the group is gone altogether. Each checkpoint's commit has six more bytes.
