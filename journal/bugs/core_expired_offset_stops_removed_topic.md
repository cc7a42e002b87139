# An expired offset stopped a removed topic's partition

**How it showed.** It did so on a healthy Kafka. No release had this.

**Found by** the fixing of `core_refreshed_offset_stops_healthy_partition`.

**Cause.** Nobody renews the committed offset of a removed topic.

**Fix.** It is no longer looked for. By reading, a trimmed partition can still stop falsely if its offset expires before a topic is added again or an old backup
is restored.

**Test.** The script of this name.

**Cost.** None.
