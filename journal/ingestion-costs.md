# What an event costs to ingest

## The problem

On [the target's cluster](where-the-time-goes.md), ingesters took 26 to 30 cores for 600,000 events a second, with their scans. The target allows 14 for all roles.
One Kafka partition drained only 250,000 events a second, and the same values took 2.7 times the CPU in 300 sparse columns as in 15 full ones.

**All figures here are CPU time on a machine with a load average of 30 to 150 on 32 cores, and single runs unless noted.** Identical runs differed by a quarter. The build before is fa9f09fa with
full optimisation. The build after had `segment`, `decode`, `log` and `ingest` optimised, but not as one unit, and the other crates lightly.

## Where the time goes

This is the production mix's stream at 100,000 events a second, through Kafka and the test S3, with seven partitions, two ingesters, live shards and no queries. Ingesters took 6.7 µs an event, and servers 2.1.
The shares are from `perf`, by the function that was running.

| The ingesters' | Before, µs | After, µs | What a row goes through |
|---|--:|--:|---|
| Parsing, and its dictionaries | 2.2 | 1.9 | Its record is copied twice, and each value twice |
| Sorting and encoding | 1.7 | 0.9 | See below |
| Kafka's client | 0.8 | 0.6 | It is inflated, and copied once |
| `dedupe` | 0.5 | 0.5 | Its id is entered in the index about eight times, since that is built again whenever it has grown by a seventh |
| The network, checksums and the kernel | 1.4 | 1.4 | |
| **In all** | **6.7** | **5.3** | |

A row was sorted and encoded as a checkpoint, as a slice and as a seal, and **in bundles, on both the leader and the follower,** where each bundle is later merged into a larger one.
Of the samples in the encoder whose caller was known, bundles had 46%, seals 23%, slices 17% and checkpoints 15%. Servers then encode it once for each merge.

We had expected zeroing fresh pages to take a sixth, as it did in a short run with a growing heap. In a warm ingester it took 3.4%, spread over many callers, so we left it.
We had also suspected encoding each tick twice. But slices took only about 0.3 µs, and both forms need the same merged dictionaries, so that was left too.

## Bundles only while scans pay for them

A bundle spares a scan from opening a checkpoint of every partition. With live shards, few scans reach a leader, and hardly any its follower.

| Option | Why not, or why |
|---|---|
| No bundles in a table with live shards | When live reads fall back, the ingesters get all refreshes, and need bundles most |
| Bundle if a scan came in the last minute | One stray scan would keep it going |
| **Scans earn the rows that may be bundled** | Chosen. Each batch that a scan reads earns 40 rows, and a group of partitions may be a million rows ahead or behind |

The 40 rows are an estimate: 10 µs to open a batch against 0.25 µs to bundle a row. A table begins with its million rows, so a small one is bundled as before. Bundles' share of the encoder fell from 46% to 15%,
which is about 0.7 µs of the 1.4 that were gained. **That is without queries.** An ingester that gets a few hundred scans a second bundles as before, and gains nothing.

## Short decimals

A number with a fraction left JSON's fast path, and was parsed a second time by the standard library. One of up to 15 digits is now divided by its power of ten, which gives the same double.
The mix has two such fields. Their conversion had 2.5% of the ingesters' time, and the parser's slow path fell from 1.6% to 0.7%.

## Sparse columns

Every encoding loaded each column with all its nulls, and then gathered it twice in sorted order, at about 10 ns for each row and column. A column with a value in at most a quarter of the rows
is now loaded as its values alone. Those are sorted by their rows' places, and spread only over one block at a time (`segment/src/write/sparse.rs`). A test requires the same bytes from both ways, so nothing depends on the choice.

| `scripts/time-backlogs --events 2000000 --partitions 4 --columns 15 300`; the ingester's µs an event | Before | After |
|---|--:|--:|
| 15 full columns | 4.0 | 3.6 |
| The same values in 300 columns | 13.8 | 9.4; 11.6 under `perf` |
| The ratio, where the aim is 1.3 | 3.5 | 2.6 |

**The aim is missed.** Most of what is left is in parsing. Each name is looked up, since no record has the fields of the one before. And a batch of 128 rows has six values of a column, so each of them finds its dictionary
out of the processor's cache. Larger batches for wide tables are the next thing to try.

## One hot partition

The guess had been Kafka's fetch of 1 MiB. The cause was a reader's own pause: whenever it had emptied the client's queue, it waited for the next 50 ms, and the queue holds 4 MiB. That allows about 320,000 of these events a second.
A reader that is far behind now looks again after 3 ms. A partition also fetched, parsed and encoded in turn. With a backlog it now does those steps for three checkpoints at once, as long as its saver keeps up and threads are free.
The two changes were not measured apart.

| `scripts/time-backlogs`; events a second | Before | After |
|---|--:|--:|
| At a load average of about 40 | 338,000 | 1,031,000 and 991,000 |
| At about 70 | 280,000 | 718,000 |
| At about 150 | 271,000 | 470,000 |

In the last two rows, both builds were optimised alike. There the time for an event stayed at 2.0 µs, of which parsing has about 0.8. So one parser bounds a partition at about 1.2 million events a second on an idle machine, and **the aim of 1.5 million is missed.**
Several parsers would need `dedupe`'s gate to be passed in order, after them. Checkpoints are also saved one at a time, so with a store that takes 150 ms, one of 32 MiB allows 700,000. A larger `--checkpoint-bytes` lifts that.

## Creating tables

The last 200 of 2,000 tables took six times as long as the first. The coordinator spent most of its time measuring every table's definition for the limit on the catalog's size. It now remembers each table's size until that changes.
The first 200 then took 1.9 s and the last 3.6, where they had taken 2.9 and 17.7.
Ingesters still look at every partition several times a second, so 2,000 idle tables are not free.

## On the cluster

At 520e5873, ingesters took 6.8 cores for 600,000 events a second, of which about 2.5 were for scans. That is one minute of one run. Most of the fall from 26 is not owed to the changes here:
in the meantime, live shards had taken over the refreshes and the sealing.

## Aims that are missed, and what is left to try

- **500,000 events a second for each core.** With all roles, the production mix's 25 columns now give about 135,000, from 110,000. Parsing and Kafka's client alone take 2.5 µs of the 2 that the aim allows.
  The largest single items are the dictionaries' look-ups (0.7 µs), the ids' index (0.5), and followers, which fetch and check every checkpoint although live shards have its rows twice.
- **Requests to Kafka still follow partitions.** Every fetch is confirmed by a description of its whole topic, up to 20 times a second for each ingester. Confirming once for each checkpoint would cut that to one.
- **An hour with late events** was not run.
