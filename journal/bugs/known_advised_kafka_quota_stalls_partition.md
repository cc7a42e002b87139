# A burst stalled a partition under a quota

**How it showed.** At 250 KB/s, 3,190 events were unsaved a minute after a burst of 2,000.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A question timed out behind a paused fetch. That closed the consumer, and the next verified the log again, and fetched up to 4
MiB ahead for nothing.

**Fix.** Once Kafka has throttled a node, idle checks use the connection for questions, which no fetch pauses, and new clients ask for 256
KiB and fetch 1 MiB ahead. An earlier client that gets nothing for 13 s is replaced.

**Test.** The script of this name.

**Cost.** For an hour after a throttle, a busy partition makes four times as many requests. Not measured.
