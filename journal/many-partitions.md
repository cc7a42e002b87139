# Many partitions, many brokers, many segments

**With 1,000 partitions, dashboards are now answered in milliseconds while cores are free, where they took seconds. The partitions themselves still cost the ingesters about a core.**
What a broker receives falls in proportion to the number of brokers, if clients stay on one broker. [docs/concepts/fan-out.md](../docs/concepts/fan-out.md) describes the result.

Each figure is one run of `scripts/live-path`, on 32 cores that had a load of 25 to 150 from other work. Latencies are mostly noise, and CPU times vary by a third. Every checked answer was right.

## Partitions

At 20,000 events/s on three ingesters, 1,000 partitions took a first opening from under 40 ms to 500, and then the cluster refused most queries. The profiles showed:

| Where | Cause | Change |
|---|---|---|
| Coordinator: about 70% encoding. Ingesters: decoding and freeing | Each commit sent every ingester all its tails, with all their entries | `WatchTailChanges` sends what differs from the last reply |
| Ingesters: 7% in `decoded_bytes` | Each change of a tail added up the columns of all its checkpoints | A segment keeps the sum, and a tail knows that it has no gap |
| Broker: 10% in `TailInputs::add` | A query visited each of 30,000 batches to find its bundle | `BundleIndex`, which also remembers the last long search |
| Broker: 11% in the mirror's loop | Each finished copy looked at all partitions | It looks at its own |
| Broker: routing, cloning and encoding pieces | A sub-request for each partition | One for each leader, taken apart only if that fails |
| Scans just after a commit | A round was loose until the next poll | It is bundled while it is being saved |
| Scans just after a merge or a deletion | Merged checkpoints lost their bundles, and fenced pieces could use none | They keep their parts' bundles for a minute; pieces are cut at fences |
| Ingesters: about half | The built-in log answered each partition ten times a second | Thin partitions fetch once a tick, for up to 150 ms more until an event is visible |

The changes were measured in three batches, so only those shares say what each gains alone. **Two guesses were wrong.** We reckoned 0.4 µs for a piece, and so at first kept one for each partition.
With cold caches the broker alone took several times that. We also expected the fewer fetches to halve the ingesters' time, and could not see it in the noise; the log's fell from 0.68 cores to 0.43.

| Cores, with the built-in log | Broker | Ingesters | Coordinator | Median |
|---|---|---|---|---|
| Before: 40 partitions, 1,000 queries/s | 0.32 | 0.20 | 0.02 | 13 ms |
| Before: 1,000 partitions, in their first 20 s | 0.55 | 1.01 | 0.16 | 10,109 ms; 175 failed |
| After: 40 partitions, 2,000 queries/s | 0.63 | 0.32 | 0.02 | 1.8 ms |
| After: 1,000 partitions | 1.36 | 1.64 | 0.16 | 2.5 ms |

Under a load of over 100, the last row's median was 17 s. The driver appends to each partition ten times a second, which is most of the broker's difference, and it fell behind in the second row. Kafka leaves that out:

| Cores of all roles, with Kafka | 40 partitions | 1,000 |
|---|---|---|
| 200 cached queries/s | 0.60, of which the broker 0.18 | 1.37, of which the broker 0.18 |
| 60 uncached queries/s | 0.81 | 1.72 |

**With Kafka's 1,000 partitions, the slowest was 12 to 40 s behind,** at a load of 100. It was 30 s before these changes, when the stream alone took about as many cores. It may flatter the right column. [The causes](#kafkas-slowest-partition) were found later.

An uncached query costs roughly 1.7 times as much, where the aim was 1.5. Scans for cached panels are 2% of the ingesters' time. The rest is about 1 ms for each checkpoint, on its two holders together,
and it levelled off at 1.4 cores in five minutes. Twenty rows need perhaps 50 µs. Nearly half goes to opening 20 columns of each tiny file, to bundle it and to merge it, and the rest is spread over each partition's tasks.
Going further takes **one checkpoint for each ingester and tick,** with a column for the partition. That changes the catalog's tails, repair and takeover, and was not tried.

## Kafka's slowest partition

We had suspected the shared client's replies of 1 MiB. But the ingesters' own lag was a second while events took five, so those events were not in Kafka yet. There were two causes:

- **The driver's one producer.** It sends a request for each partition, five at a time, and left some partitions waiting for up to 7 s. Asking Kafka for its ends showed that. The driver now has a producer for each 40 partitions,
  and counts the time in its queue as being behind.
- **Readers asked for their partitions' ends one by one,** with two requests each time, three times for a start, and on one connection. The questions to a broker now share their requests (`log/src/kafka/watermarks.rs`).

| One run each, at a load of 70 to 90 | The oldest event that is not visible: median | Worst |
|---|--:|--:|
| Before | 5.1 s | 7.6 s |
| More producers | 2.4 s | 10.3 s, while the readers started |
| Shared questions too | 2.2 s | 3.7 s; the producers were up to 1.9 s behind |

The 12 to 40 s were not seen again. With the driver and all nodes on two cores, the old build's worst was 10.7 s.

## Brokers: shares of tenants, or aggregated rows

- **Shares** (e4c3eabd; e11e3fa4 removes it). A hash of the tenant picks a broker. Ingesters encode each checkpoint again for each share, and a broker passes other tenants' scans on. The owner answers at exactly the
  sender's version, or the sender asks the ingesters. It was built as far as this measurement, without quotas or fault tests.
- **Aggregated rows.** No mirror: the ingesters run each family's scan, for the values that this broker's clients watch.

60,000 events/s on 12 partitions, and 1,500 queries/s from 400 viewers of skewed tenants:

| KB/s into the mean broker, and the busiest; cores in all | Shares | Aggregated rows |
|---|---|---|
| 1 broker, whose share is everything | 2,787; 1.28 | 1,218; 1.25 |
| 2, with `--sticky` | 2,251, 2,310; 1.63 | 648, 982; 1.50 |
| 8, with `--sticky` | 621, 1,185; 2.16 | 168, 740; 1.95 |
| 8, each request to the next broker | 1,641, 2,127; 2.70 | 1,248, 1,271; 2.49 |

Aggregated rows win every row. Shares serve one column, so publishers' panels need aggregated rows anyway, and a share has all the columns of tenants that nobody watches. Aggregated rows also need no agreement among brokers.
Their price is that each broker has the ingesters scan each commit: 0.36 cores with one broker, and 0.64 with eight. Without sticky clients every broker watches every tenant, and its bytes do not fall.

Whole mirrors remain for brokers whose other queries would send the ingesters thousands of requests. A checkpoint now counts in that decision, so thin partitions are seldom mirrored.
A burst of first openings still starts one for a minute, as in the first row.

## Segments

**A broker's start needed no change.** `crates/catalog/examples/many_segments.rs` made 5 million segments in 1,000 tables, with key ranges and two holders each: a snapshot of 468 MiB, and no commits after it. A broker was ready after 6.9 s of CPU time,
or 11.4 s at a load of 65, with 3.3 GiB at its peak. Building the timelines' two trees is most of that, and could run on several threads. A coordinator took 14.7 s, half of it after it had won the election.

**Past `--open-files`,** a scan of 4,000 tiny files cost 48 µs a file, against 7.8 below it. The limit exists because of the kernel's limit on mappings. Files of up to 8 KiB are now read into memory, and count only by their bytes: 8.0 against 7.6 µs.
Larger files beyond the limit are still mapped and checked again, as is any file beyond `--open-file-memory`.

**An added server stayed empty** if it was less than six files from the mean ([placement.md](placement.md)). After a change of the servers, one with under half of the mean is now filled up. At first all servers were then evened out to 3%,
which failed the test that little else moves. Only newcomers are held to that now.
