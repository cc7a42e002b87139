# Counting an event once, though it is sent twice

## The problem

Producers retry, and Baton counted each offset once, so a retried event was billed twice. Removing repeats in SQL took 5 s for 18 million rows, or was refused.
The aims, at 600,000 events/s and a window of ten minutes, were at most 15% more CPU for ingestion, 20 bytes of memory an id, nothing for queries, and a takeover within 15 s.

## The rules

[The guide](../docs/guides/deduplication.md) has the meaning. [testing/models/dedupe.py](../testing/models/dedupe.py) has the nine rules that keep it, and visits all 67,639 states of
four events, three moments, takeovers, checkpoints that are thrown away, erasures and a partition that is added. Without any one rule it finds a wrong result within 13 steps.
The rules were worked out before the code, but the model was written after the first draft, and found nothing in them.

## What is saved

Each checkpoint commits a file with the ids of its stored rows, and the partition's time. Sixteen such files are merged into one. The options that lost were only reasoned about:

| Option | Why not |
|---|---|
| Recover ids from stored rows | An erasure or a roll-up would change what is dropped, and the id would have to be a stored column |
| Ids in the pack of the rows | Ids outlive checkpoints, so erased rows would stay in deep storage for longer. Their own pack costs one write a second for each ingester |
| Decide again when a tail is rebuilt | That needs the window as it was then. The catalog lists the dropped rows instead, at two bytes for a lone repeat and at most two bits a row |
| A copy of the window on the follower | It doubles the memory, and a takeover is quick enough without |
| Stop reading when the window outgrows memory | Ids expire by the log's time, which moves only by reading, so the partition would never go on. It reads the oldest files for each checkpoint instead |
| Keep routing over the first partitions for ever | It is safe, but more partitions would then gain nothing |
| Jump hashing | A new partition would inherit from all others. With linear hashing it has one parent, at the price of up to twice the load until the next doubling |
| The wall clock as the built-in log's time | One leap forward would empty every window, and then stop it from ever ending. The log measures time from its start |

## Twenty bytes an id

A hash table with 128 bits and a time needs 20 bytes before any free slot. So ids lie in a queue in their order, where times cost two bytes for each millisecond, and an index has
three bytes for each: a tag, and one of 65,536 blocks of the queue. The index is 83% to 95% full, and is rebuilt when it is full.

The roofline is one cache miss an id, which is about 15 ns if ten overlap, and 25 ns for SipHash. The queue alone, with a full window and 1% repeats, on a machine with more busy threads than cores:

| Ids in the partition | No prefetch | First two buckets prefetched (5fbc5ddb) | Each step prefetched (cbcc72e2) | Bytes allocated for an id |
|---|---|---|---|---|
| 9 million | 310, 442 ns | 294, 357 ns | 276, 318 ns | 19.9 |
| 45 million | | 556, 437 ns | 493, 379 ns | 19.7 |

The second figure of each pair is from a run with huge pages. **That is far from the roofline,** and the guess had been 80 ns. Rebuilding enters each id seven times, which is 38% of the time, and
one look-up in six meets another id's tag. Both are the price of so full an index. The next thing to try is a choice of two buckets with a sweep for expired entries, which needs no rebuilding.

## CPU

`scripts/time-dedupe BATON cpu` feeds two clusters side by side, with events of 19 columns on 40 partitions. It counts all nodes, so it includes the broker's routing, which Kafka does not need.
All of these runs were on that busy machine, at 60,000 to 400,000 events/s.

| Step | Events in an append | What `dedupe` adds |
|---|---|---|
| 5fbc5ddb | 10,000 | 14%, 16% |
| The broker cuts the id's members out of a record, and does not parse the others (99d2e4be) | 10,000 | 7% |
| The same | 200 | 57% |
| A reader pauses between small fetches (422d6772) | 200 | 20% |
| The same | 2,000 | 18%, 19%, 19% |
| The same, with seals and handoffs within the run, as the script has now | 2,000 | 13%, 17%, 15% |

The 7% flatters: appends of 10,000 events exceed one fetch, which costs the log more when they are not split. In the last row the ingesters take 9% to 14% more, and routing takes 0.8 µs an event.
Those windows had only 6 million ids. By the table above, a full one adds about two points more. So the aim of 15% is about met with Kafka's path, which was not timed apart, and narrowly missed with the built-in log.

Three runs of `scripts/time-dedupe BATON cpu` at 716d079, on eight quiet EPYC cores, added 13.0, 12.1 and 12.9% over all nodes. Those cores cannot keep two clusters
at 600,000 events/s, and the window held 12 million ids, not 360.

## A takeover

With 356 million ids on two ingesters (`scripts/time-dedupe BATON takeover --events 360000000`), one was killed, and new events counted after 10.9 s, with every repeat dropped. With 89 million it took 2.8 s.
Each is one run, with deep storage in memory. The survivor read 2.9 GB, so on an object store such a window needs more than two ingesters. Their whole resident memory was 23.9 bytes an id.

## What the checks found

- Seed 50090 of the simulation: a leader that was cut off from deep storage while it fetched ids reported that as no fault of its own, and so kept the partition.
- Seed 3050004 was the checker's mistake. It told Kafka's records apart by bytes and timestamp, which these seeds repeat. It now compares the offset too.
- Seed 1950018: inherited ids moved a new partition's clock but not its horizon. When `within` was then lengthened before its first checkpoint, two rows were dropped for ids that should have been forgotten.
- `scripts/plant-bugs` has seven bugs for these seeds, and each is caught within 64. At first one that ignores spilled ids went unnoticed, since the simulation's windows were too small to spill. Half of its ingesters now have almost no memory for ids.
- An independent check found that the repeat of a routed append got a 400 once `dedupe` had been removed, and that a move to Kafka silently forgot the window. The first is answered now, and the second refused.

## When Kafka gains partitions

Ids used to stay with their partition, so a topic that grew let repeats through for one window. Kafka's partitioners take a hash modulo the count, so nearly every id moves, also between
old partitions. And each producer hears of the change up to five minutes late, so both routings are in use at once. These options were only reasoned about:

| Option | Why not |
|---|---|
| Work out each id's new partition | Java's producer, librdkafka and Sarama use three different hashes, of a key that we do not keep |
| Give every partition a copy of all windows, once | It misses what producers with the old routing send later, and both copies of a backlog. Memory grows with the number of ingesters |
| Let one ingester lead the whole table meanwhile | It would need all windows, and the whole stream's CPU |
| Take turns through the catalog | Forty partitions would each commit every few seconds |
| **Ask the other leaders about each checkpoint's ids** | Chosen. It needs no further copy of any window, and only partitions that do hold the same id take turns |

[testing/models/rerouting.py](../testing/models/rerouting.py) has the five rules, and finds a double count without any one of them. A first design checked the answering leaders' epochs. But a node that
restarts keeps its epoch, while a commit of its earlier self may still be on its way. Hence the tokens.

At first (72687fab) the later of two claims for an id was withdrawn and made again after a pause, while the earlier waited for a moment without rivals. That never counted twice, but 5 of about 130 seeds from 53000 broke promise 3, and
in 53042 no partition saved anything for 15 s. The earlier claim now overtakes one that is not firm, so partitions go in the order in which they began.

A partition must not get ahead of the news, either. Each fetch says how many partitions its log had, and the catalog refuses the checkpoint until the table has as many. **That also mends restores.**
A restored catalog used to read a parent's backlog, and forget its ids, in the 15 s before the coordinator added its heirs again. A restore from before `dedupe` was removed and added again routed by another key than the log's events had,
so a table now keeps its key for good.

At first a rerouting ended by the coordinator's wall clock, so a leap forward ended it early and let repeats through. It must now also have lasted by measured time, which each
coordinator adds to the catalog with the commits that it makes anyway. A timer in the leader's memory would have been simpler, but a window of days outlasts any leader.
Each change of leader loses up to a minute of the count, which only prolongs the comparing.

### What cannot be mended

- **A new topic whose events are older than the other partitions' windows.** Take two histories that differ only in whether an id was stored before the horizon. Once that id is forgotten, and since it need not be a stored column,
  their states are equal, yet one must drop the new topic's copy and the other keep it. Only keeping every id for ever would do. The catalog sees that a partition's first ids are that old, and the table's `problem` says so.
- **A producer that changes its routing with no change of the topic,** or more than ten minutes after one, or in a backlog from before the table. Kafka records no such moment, so only comparing for ever would do,
  which multiplies the look-ups by the number of partitions. This is a producer that does not route, and the sample reports it.

## Not done

- The simulation damages no file of ids. `input_repeated_events_count_twice.py` removes them all, before and after their handoff.
- A rerouting looks each id up in every partition. With hundreds of partitions and millions of events a second, that needs a filter of each ingester's ids first.
