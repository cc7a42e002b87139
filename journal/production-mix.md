# The production mix, and judging it

**The problem.** No run at the target's size had both a fair load and checked answers. `baton bench` had five panels with rounded windows, declared the summaries that they need,
opened every dashboard before it measured, and sent each tenant to one broker. Its checker went through every event for every answer, so 23 answers over a billion events
took over two minutes on 8 cores, while 46 machines stood idle. Its feeders took 3 to 8 cores for a million events a second, and limited the runs. And the phases of a query were known only from 2% of the traces.

Every figure here comes from one EPYC machine of 32 virtual cores, at a load average of 44 to 230 from other work. So CPU times are on the high side, and waits say little about Baton.

## The load

[The guide](../docs/guides/bench.md#the-production-mix) defines it. These were the choices that the definition left open.

| Choice | Why |
|---|---|
| It is a second mix, and the first stays | The documented commands, and many figures of this journal, use the first. Both share the generator, the audience and the judge |
| 5% of the viewers are staff, who see one publisher or everything | A load of tenants alone would hide what a layout by tenant costs every other dashboard |
| A whole page has its panels' limit, 100 ms or 1 s | A viewer waits for the slowest of eight. This is stricter than the limit on single queries |
| Nothing is primed, and the warm-up lasts one refresh | Priming took as long as the cluster was slow, so that two drivers' steps would not have overlapped |
| Tenants have viewers in proportion to their events | The ten largest then send 21 to 23% of the refreshes, and 0.6 to 2.4% of all refreshes were empty, over 28 and 13 million events |
| The event's id is stored | Real tables keep an id, and it does not compress. An event takes about 145 bytes in Kafka |

The share of refreshes that a cache answered is not reported, since a reply under a row filter has no `stats`. The brokers' count of queries that made no request stands in for it.

## Judging any history

| Option | Why not, or why |
|---|---|
| Go through every event, as before | At 12 ns an event, one answer over 100 billion takes 20 minutes of a core |
| Make events addressable by tenant and time | It serves small tenants only. The largest has 10 billion events, and analysts ask about all. Not built |
| Compare with the totals that the distributions give | It is what a sampled history does. It cannot see one lost event, or a thousand |
| Let all of an event repeat after 67 million | The smallest of 100,000 tenants would have had about 57 different events. Not built |
| **Let events repeat after 520 million, and their tenants after 16.8 million** | Chosen |

Times and ids never repeat. The edges of a query's buckets cut the cycle into stretches, and each bucket holds each stretch a whole number of times, so one pass gives every bucket.
The 2% of a stream that may be late or repeated are followed one by one, as is the ragged end where partitions stand at different offsets. A tenant's events are found in a table of one round's tenants.
A test compares all this with a plain replay of the records, for every panel, on a cycle of 3,027. Another plants lost, doubled, swapped and changed rows in every panel of every class.

| What was judged | Answers | CPU time |
|---|--:|--:|
| 28 million events, working out each event's tenant again for each answer | 1,411 | 340 s |
| 13 million events, with the table of tenants | 1,410 | 76 s |
| 100 billion events of history and a billion streamed, one answer of each kind | 230 | 1,317 s |

Allowing for their sizes, the table of tenants halved the time. The last line is under three minutes on 8 cores, by division: it ran on four threads, which got 2.4 cores, for nine minutes.
It times the first run's answers against a ledger that was scaled up, so it shows only the cost. **No cluster has yet been judged on more than one cycle of that length.** With the stream's cycle cut to 30,021 events in its ledger, 582 answers over five cycles were right.

**The cycle flatters a little.** Beyond 520 million events no new combination of values appears, so a summary by day has fewer groups than real events would give, and the smallest tenant has about 450 different events.
Raw files are shorter than a cycle, so they compress no better. A longer cycle costs the judge in proportion. Most of its time is in the staff's and analysts' queries, which it could answer in one shared pass.

**A sixth of the answers are judged less strictly.** With 8 partitions, the probes had missed the version of 203 and of 228 of the 1,212 answers under a row filter, so their values were only held between two states.
For a small tenant those are usually the same. One function now judges both cases, with averages, minima and series limits, where there were two.

## The feeder

A profile showed that making the JSON and compressing it were under a third of the time. The rest was librdkafka's work for each record: an allocation, locks, clocks and a report of delivery.
Tuning it was not tried, since each of those belongs to its interface. The feeder now encodes whole batches, and sends them by two of Kafka's requests, with an idempotent producer for each partition.
That also let it share the built-in log's loop of retries. A test kills Kafka under it, and counts every event.

| µs of CPU time an event | librdkafka | Own batches |
|---|---|---|
| 14 columns and an id, alternating with 51b8b753 | 4.2, 3.5, 3.1 | 0.99, 0.98, 0.95 |
| The production mix, not alternating | 5.5, 4.9, 5.2 | 1.53, 1.59, 1.54 |

Each run sent a million events a second for 4 or 8 s into 40 partitions of one real Kafka, by `baton bench plan --events-per-s 1000000 --late 0.01` and `time baton bench feed --change-every 0s`.
librdkafka fell 5 to 11 s behind, which may have raised its cost. The change also unrolled the writing of JSON, whose gain was not measured apart. LZ4 is now 53% of the time, and the JSON about 30%.
So the aim of two cores is met by CPU time. Pinned to two of these busy cores, twice, the feeder got about one of them, took 1.5 and 1.8 µs an event, and fell 6 s behind in 10. It has not run on two quiet ones.

## The phases

A query's task keeps four instants, and each scan notes when its replies came. That adds 6 or 13 samples of histograms to a query, whose cost was not measured.
The pin overlaps the reading, so its phase is what it *adds*, before the last run and after it.

**The last request's own time in the node's queue is missing.** It needs a field in the reply, and one in the request to say that the broker can read it. For now the broker records that request's time beyond its CPU time,
and the nodes record the same for all requests. Scans by several threads also understate it. What is left to try is those two fields, with the wait measured in the pool's queue.

## First figures

Two drivers asked 300 queries a second, and analysts 16 with `--estimate-rows 1e6`, while 20,000 events a second came through Kafka, on `baton up` with 100,000 tenants. Each line is one run.

| Cluster | History; warm-up; step | Busy cores | CPU a query | Refused | Refreshes' median | Judged; wrong | Estimated cells within bounds |
|---|---|--:|--:|--:|--:|---|---|
| 51b8b753, optimised | 20 million; 330 s; 90 s | 2.35 | 7.5 ms | 15% | 595 ms | 1,411; 0 | 4,378 of 4,388 |
| 2d2896cd, at `opt-level = 1` | 10 million; 60 s; 100 s | 2.39 | 7.5 ms | 2% | 403 ms | 1,410; 0 | 5,044 of 5,052 |

**Both are far outside the limits, and they cannot be compared,** since both were starved of cores and they differ in build and size. They show that the answers stay right in overload.
In both, ingesters took 1.1 cores, nearly half of all, for a small stream. In the second, nodes served seven scan requests for each query, at 0.32 ms of CPU each, and a query's last request
waited 296 ms on average although a scan spent 10 ms on its node. Where the rest went is not known.

A smaller run came when the load average had fallen to 44: `scripts/soak BATON 20 production`, on the second build. It has 3 million events of history, 20,000 a second in 40 partitions, 400 queries a second and 20 of analysts.
It ended before tuning had chosen anything, and was within every limit, on 2.3 cores or 6.0 ms of CPU a query. None of its 694 judged answers was wrong, and 4% of the refreshes were empty.

| ms | Median | p99 | Limit |
|---|--:|--:|--:|
| Refreshes | 8.7 | 33 | 100 |
| Those of the ten largest tenants | 9.3 | 37 | 100 |
| Whole pages | 12 | 42 | 100 |
| First openings | 9.7 | 44 | 1,000 |
| Tenants' ad hoc queries | 7.5 | 33 | 1,000 |
| Analysts, all of whose answers were exact | 8.9 | 60 | 1,000 |
| An event's becoming visible | 800 | 1,310 | 15,000 |
