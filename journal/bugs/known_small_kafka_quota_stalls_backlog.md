# A small quota stalled a backlog

**How it showed.** At 50 KB/s, a partition stood after 256 KB.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Kafka never sends a reply of over 11 s of the quota, and a partition's own client asked for 1 MiB.

**Fix.** Once Kafka has throttled a node, idle checks use the connection for questions, which no fetch pauses, and new clients ask for 256
KiB and fetch 1 MiB ahead. An earlier client that gets nothing for 13 s is replaced.

**Test.** The script of this name.

**Cost.** For an hour after a throttle, a busy partition makes four times as many requests. Not measured.
