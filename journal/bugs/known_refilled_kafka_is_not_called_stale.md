# A Kafka that was refilled to the saved offset counted as fresh

**How it showed.** With the ingester down and the broker paused meanwhile, answers lacked ten events and were not stale.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Brokers compared only offsets.

**Fix.** At its first reading, and after a break of four seconds, a broker checks the bookmarks of the partitions that end where they were
saved and whose leaders do not answer (`broker/src/freshness/history.rs`). A leader that runs stops its partition itself, though a moment
later. Checking all partitions would open thousands of consumers on every broker after each outage of Kafka.

**Test.** The script of this name.

**Cost.** After such a break, a ping of each leader, and a consumer for each quiet partition without one. Not measured.
