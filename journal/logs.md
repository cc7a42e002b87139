# The two logs

`cargo run --release -p baton-log --example read_cost` repeats the figures: 8 partitions, JSON records of about 280 bytes, three
runs on a 32-core machine with a load average of 30 to 75.

| | CPU a record | Records a second |
|---|---|---|
| Built-in append, both ends | 0.8 to 1.3 µs | 350,000 to 590,000 |
| Built-in read, both ends | 0.8 µs | 2.5 to 2.7 million |
| Kafka client, uncompressed | 0.61 to 0.76 µs | 2.3 to 3.1 million |
| lz4 | 0.69 to 0.80 µs | 2.7 to 4.0 million |
| zstd | 0.98 to 1.15 µs | 2.3 to 3.0 million |

## The built-in log is made of write-once files

The usual log appends to one file and cuts a torn tail at recovery. Its weak spot is that a damaged last record and a torn
one look alike, and one of them was acknowledged. We write each group commit, of all partitions, as a file of its own that
gets its name only when it is whole. Any bad checksum is then damage. The node also needs nothing but a `Store`, so it runs in
the simulation as it is. The price is two syncs a group instead of one, and up to 250 files a second.

## An identity for each start

One identity for each disk catches a wipe, and "the reader is beyond the end" catches a rollback. But producers do not wait:
by the time the reader asks, the old disk may have grown past its offset, with other events. So each start takes a new identity,
as Kafka's leaders take an epoch, and the log remembers where each one's appends ended. Only the log can then say whether
one identity continues another, so the catalog records them and compares nothing.

## Kafka

librdkafka knows offsets, not topics: nothing obliges it to stop when a topic is created again under it. We ask for the topic's
id after receiving records and before handing them on. The readers of a topic share one question every 50 ms.

A topic's id does not show a log that was cut back and filled again. [diverged-logs](diverged-logs.md) is about that.

We aimed at 0.6 µs a record and are a little above it, even taking 512 records a call. The profile is flat: an allocation,
several locks and a look at the clock for each record, inside librdkafka. We guessed that the allocator mattered, since one
thread allocates and another frees; preloading mimalloc gave 0.83 µs against 0.76. Parsing fetch responses ourselves would
avoid the work for each record, but we would then own transactions, leader changes and SASL. Not tried.

These figures are for catching up. The fixed costs of a reader that keeps up (20 wake-ups a second) were not measured apart.

## A disk that the log filled

The log wrote a snapshot at each start, to record its new run, and exited if it could not. On a full disk its acknowledged events could
then be neither read nor released. Reading the code showed a second trap: groups are deleted only once a snapshot covers them, so a disk that
filled between two snapshots stayed full even without a restart.

Two remedies were needed, since each alone leaves a hole. A *reserve* file holds room for the next snapshot, and appends are refused while it is
missing. That ends the second trap, but on a shared disk another process can take the room as soon as it is freed. So a log that cannot record
its new run also starts, hands readers the identity of the previous run, and takes no append until the new one is durable. Handing out the new
identity at once would be simpler, but after one more crash readers would hold an identity that the log has never heard of, and stop for a loss
that did not happen. Deleting released groups without a snapshot was ruled out, as they hold the receipts that make appends safe to repeat.
