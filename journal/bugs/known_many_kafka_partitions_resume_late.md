# With 1,200 quiet Kafka partitions, events waited long after Kafka's restart or an ingester's death

**How it showed.** They waited about 20 s and 11 s.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each partition compared its bookmarks through the shared client, on one of 32 threads. Each of its fetches waited for
that client's long poll of 100 ms, and then for one of its own.

**Fix.** Those checks go through a second shared client, for whose fetches Kafka does not wait. After an election it is used only if
it has the new epoch's records too, so that a former leader cannot vouch for the new one's log.

**Test.** The script.

**Cost.** One more client, with a thread and a connection for each of Kafka's brokers.
