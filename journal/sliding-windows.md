# Where partials are cached, and how a window slides

## The problem

A dashboard asks the same question every few seconds with both ends of its window moved. A cache of results never hits.
A cache per file (Druid's) hits for history, but still sends a request to every node that has a file in the window,
merges hundreds of partials, and is voided by each compaction.

## The design

The broker keeps, for each scan and window, two partials: a short *edge* from `from` to an anchor, and the *body* from
the anchor to `to`. Each is named by an interval and the catalog versions at which it is known to be right.

The catalog remembers which time each recent commit added rows to (`Table::plan_appended`). To bring a partial up to date
the broker reads the time that `to` has gained, plus the offsets that were saved since, in the old interval. Late events
are therefore merged in, not a reason to start again. Seals, handoffs and compaction change no rows and are not in that
record. A replacement or a deletion is, and voids what it touches. Nothing is ever invalidated by a message.

Two details matter more than they look:

- **Sealing stays 30 s behind the stream.** The newest seconds are then in small batches that each hold about a second,
  so "the second that the window gained" costs a few small batches. In a seal, sorted by key, it would cost the whole seal.
- **Anchors are staggered by a hash of the scan.** Otherwise every one-hour dashboard would start again in the same second,
  every ten minutes.

Subtracting the rows that leave the window would avoid the edge, but does not work for MIN, MAX or sketches.

## Brokers, data nodes, or both

The alternative caches a partial for each scan and file on the node that has the file, as Druid does. It was built in f486e38
and removed in 3fd77b0. Dashboards of `adx` alone, 300 million rows, 100,000 events/s, 16 cores of a busy machine, one run of 15 to
20 s each. CPU is that of all processes, about 0.3 cores of ingestion included.

| Cache | Offered, queries/s | Answered | CPU a query | p99 |
|---|---|---|---|---|
| Broker | 4,000 | all | 0.55 ms | 7 ms |
| Both | 4,000 | all | 0.57 ms, and twice the memory | 9 ms |
| Data nodes | 4,000 | 1,640 a second | saturated | |
| None | 4,000 | 1,650 a second | saturated | |
| Data nodes | 800 | all | 5.7 ms | 53 ms |
| None | 800 | all | 12.5 ms | 60 ms |

The last four rows include 2 to 3 ms of SQL planning, because the switch that turns the broker's cache off turns off the plan cache
too. That does not change the order. A node's cache still has to look up and merge hundreds of partials for each query, one for each
batch of the tail, and beside the broker's it only sees what the broker has never seen. So there is one cache, on the broker. Its cost:
with several brokers each has its own, and a dashboard that moves between them warms each.

## Wrong guesses

- **"Large partials are not worth keeping."** Entries were first limited to 16 MiB. But keys are uneven, so the heaviest ad-hoc
  queries (the busiest country over a year, by domain) are also the ones that different analysts repeat. One entry may now have an
  eighth of the cache. The gain was not measured apart.
- **"The tail is cheap, since it is small."** It was most of an uncached dashboard's cost: 7 ms of 12.5. Batches were merged only up
  to 64,000 rows, so at 12,000 rows a checkpoint none ever was, and a query opened 440 of them, each with its own dictionaries. They are now
  merged in eights at once, and the small ones stay beside their merger for 20 s, for queries that want only a second or two.

## What is still slow

With 40 partitions a refresh read every checkpoint since the last one, for 3 ms of the ingesters' CPU. [density.md](density.md) says what became of that.
A window whose end moves backwards, as when two viewers' clocks differ by seconds, is computed again from the summaries.

## Costly partials must outlive a handoff

A cached partial is brought up to date by the offsets saved since, and those can be told from older rows only in the tail. So an entry that
nobody asked for during a minute was void, even with no late events: a window that ends now always misses the last second's events. Dashboards
never noticed. Analysts did, whose dearest filters (the busiest country, the largest advertiser) recur every minute or few.

| Option | |
|---|---|
| End the body some seconds before now | Free, but with 1% late events every body is touched all the time. |
| Keep each row's arrival in compacted files | About a byte a row, for ever, for a few minutes' use. |
| A cache for each file on the servers | Measured above for dashboards; at high density compaction voids it every few minutes. |
| **Tend the entry** (`reuse/tend.rs`) | Chosen, on paper. Every 20 s the broker reads into a costly body the events that have come for *its own interval*: once the stragglers, then only late ones, and nothing at all if there are none. |

A body earns one such read for each 3 million rows that it took, so a query that never recurs wastes a fraction of its own cost. Its gain was
not measured apart from the sieve's. With both, 450 million rows in every window and 1,500 mixed queries/s took 10.5 of 16 cores.

**Then the cache was too small.** At 8,000 mixed queries/s a broker with 8 GiB for it filled them within 90 s, and analysts' p99 was 129 ms
against 261 with the default 1.5 GiB. Most of an entry was hash indexes and room to grow, and most entries were never asked for again. Large
partials are now kept without either, and from their first query only if they were dear for their size: 91 ms with the default. These are single
runs on a busy machine.
