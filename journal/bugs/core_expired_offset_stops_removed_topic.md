# An expired offset stopped a removed topic's partition

**How it showed.** It did so on a healthy Kafka. No release had this.

**Found by** the fixing of `core_refreshed_offset_stops_healthy_partition`.

**Cause.** Nobody renews the committed offset of a removed topic.

**Fix.** It is no longer looked for. Other offsets that expire [have a fix of their own](connect_expired_offset_stops_healthy_partition.md).

**Test.** The script of this name.

**Cost.** None.
