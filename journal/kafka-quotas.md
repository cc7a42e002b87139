# Reading under a Kafka quota

**Problem.** With `consumer_byte_rate` at 1 MiB/s, 16 quiet partitions did not resume after a restart. Each reads up to 4 MiB again to compare its bookmarks.
Kafka enforces a quota by ignoring the connection for a while. A probe took 3 s of that for a failure, and began again from nothing.

The aim was 130 s for all 16, which is twice what their bytes take. One run of each step:

| Step | Resumed within 130 s |
|---|---|
| Listen to librdkafka's reports of throttling, and do not take that silence for a failure. Replies of 1 MiB instead of 4, and 15 s for a fetch instead of 5 | 11 |
| Shared probes take turns while the quota is enforced | 13 |
| A new shared client connects to its leaders before anything is verified | 16, in about 75 s |

The second step came from a guess: that replies for several partitions waste the quota on batches that are cut off. The client's own log then showed the larger
waste. librdkafka connects at its first fetch, which follows the verification, and a new connection makes every reader verify again. So each quiet
partition had always verified twice at a start, with or without a quota. The third step was not measured without the second.

Three more changes follow from reading the code, and were not measured alone:

- A throttled partition reports the state that does not move its leadership. Another leader would share the quota, and start the verification again.
- For an hour after a throttle, a reader keeps its own client. Each change of client verifies again, and the backlog from that would cause the next change.
- In that hour, older digests are compared at 128 KiB/s instead of 16 MiB/s.

Reading on before the digests have been compared would resume at once. It was ruled out, since events of a diverged log would then be saved before the stop.

**Limit.** Kafka never sends a reply that is larger than about ten seconds of the quota. So under about 100 KB/s, a partition with a backlog may wait for good.
Its status names the quota.

## The operator's sizes, and samples

librdkafka refuses a `message.max.bytes` above `fetch.max.bytes`. We had fixed the second and left the first to the operator, who often copies a producer's
properties. Both are fixed now. Neither limits what a consumer can read.

A sample for `baton infer` read the last offsets of the first four partitions that had any. Aborted transactions and tombstones have offsets and no values.
It now steps back, eight times further each time, and passes over partitions that give nothing.
