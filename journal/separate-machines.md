# Faults on separate machines

Thirteen virtual machines of 2 cores, and a fourteenth for the clients: one Kafka broker (`log.flush.interval.messages=1`), the tests' S3
server, and in three zones three etcd members (each beside a coordinator), three ingesters, three servers and two brokers. The least round trip was
3 ms, and processors differed between machines. A loss of power drops what was not synced.

Nodes ran with `--repair-grace 20s --garbage-grace 60s --snapshot-every 200 --seal-rows 50000`, as in [docs/guides/operating.md](../docs/guides/operating.md).

```sh
baton bench load --rows 5e6 --days 90 --kafka KAFKA:9092 --partitions 8 --chunk 10s
baton bench plan --events-per-s 20000 --late 0.02 --start-in 2s --lasting 400s
baton bench feed & baton bench ask --qps 100 --seconds 400 --warmup 0 --cold --check 30
```

Beside that, a probe asked each broker for `COUNT(*)` ten times a second, with caches and summaries on and off, and partial answers allowed. Each count had to
equal the history plus the answer's own offsets, and no offset could be below one of an earlier answer.

## The second run

| Fault, in this order | Probes that failed | Slowest answer | Longest standstill of a partition |
|---|---|---|---|
| Power lost for 10 s: an etcd member and a coordinator | 0 of 494 | 0.06 s | 1.1 s; 2.4 s in the first run, where it was the leader |
| Power lost for 10 s: an ingester | 0 of 492 | 0.04 s | 3.0 s |
| A zone cut off for 20 s | 136 of 690, all on the broker in that zone, with 503 | 6.8 s, across the healing | 3.1 s |
| An ingester and a server can hear but not send, 15 s | 0 of 590 | 0.10 s | 2.9 s |
| 10 to 20 ms of delay and 2% loss on every machine, 25 s | 0 of 786 | 2.4 s | 1.4 s |
| A server destroyed | 0 of 984 | 0.05 s | 1.1 s |
| Power lost for 10 s: S3 | 0 of 588 | 0.10 s | 11.5 s |
| Power lost for 3 s: Kafka | 0 of 884 | 0.04 s | 12.0 s |
| Power lost for 5 s on all machines, twice | 106 each time: the 5.4 s in which no broker listened | 1.1 s | 15.1 s |

None of the 7,612 answers was wrong, partial or went backwards, nor was any of the 600 that `bench` worked out again. At the end the table had exactly its
13,000,000 rows, in two copies, and had settled. Commits came about four times a second, so each loss of power fell shortly after one, but none was
timed to a commit. The last two standstills include Kafka's own start, which was not timed apart.

Delay and loss cost more than the dashboards' limit for faults allows: in the first run their p99 was 0.7 s. A lost packet holds up all that shares
its connection, which is the likely cause; it was not looked into.

## The first run failed

It went as above until all machines lost power. Then no query was answered until we stepped in: S3 gave 500 for every object. `s3s-fs` keeps a note beside each
object and does not sync it, and all 6,352 were empty. The objects were whole. With the notes removed, Baton came back by itself, caught up, and had
its 13,000,000 rows. No answer in that run was wrong either.

The test server now removes empty notes when it starts (in the second run, its start script did). The episode also showed that a node tried an unreadable
snapshot for ever, instead of the one before. That is fixed, though it would not have helped here. The second run repeated the same faults at the same times.
