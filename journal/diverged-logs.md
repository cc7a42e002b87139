# A Kafka log that diverges, and brokers that die

## The problem

Kafka can lose its newest records and give their offsets to others: after an unclean election, or when a broker that does not sync loses
power. In trials with three brokers 8,000 of 20,000 new events were never counted, and after a loss of power 4,000 of 12,000. The status
was clean both times. We had known of this gap and had written it into the documents as unlikely. That was a wrong guess: producers come
back faster than ingesters, so it is the usual outcome. Worse, a partition that did stop knew so only in one reader's memory, and went on by
itself two seconds later if the log had grown.

## What identifies our place

| Option | Why not, or why |
|---|---|
| The leader epoch, checked by librdkafka as Kafka intends | The client forgets it with each new consumer. It also misses an epoch that is used twice, which happens when a broker starts twice from one disk image |
| A hash of the last record | It shows that the log is another, but not from where. The operator could only choose between missing events and reading everything again |
| A hash of every record or batch, in deep storage | Always exact, but it is a second file for each checkpoint, kept for as long as Kafka might go back |
| **Up to 32 bookmarks: a record's hash, with the epoch and the highest timestamp of the records up to it** | Chosen. It takes about 1 kB a partition. Hashes show that the log diverged, and epochs show where |

Only the last was built. The others fail by argument, and no measurement would change that.

Bookmarks thin out with age, so that a loss of any depth has an intact one not far before it. After a day of checkpoints the nearest is
within three times the depth (a test in `catalog/src/bookmark.rs`). The last record of each of the last dozen epochs keeps its bookmark.
A skip goes on after the newest intact one. The records from there to the first that is certainly new are *in doubt*.

At first we passed over those as long as they had the epoch that we had seen there, and no later timestamp. That finds the exact offset after
an election, even in the middle of a checkpoint. But it was a guess. If Kafka uses an epoch twice, producers set old timestamps, and the log
has not reached the next bookmark, new records look just the same, and they were lost without a word. A sweep over such logs in
`log/src/divergence.rs` now checks that none is. Nothing in the log tells the two cases apart, but the operator often can, so the choice is
theirs: `--at-most-once` is the old guess. The default reads the records again, since a replacement can remove a duplicate and nothing
brings back a missed event. The price is that a plain skip after an ordinary election counts some events twice.

The built-in log first ordered its runs by the wall clock, and resumed where the first later run began. A clock that had once been ahead made
a new run look old, and its events were passed over. It now uses the same bookmarks, with the run that wrote a record in place of a hash.
That is exact for as long as each run keeps a bookmark, and identities are random, so it reads no clock at all.

At first an absent record proved nothing, because compaction removes records, and the nearest records before it decided. The simulation's seed 53234 (at c47c626f) then
lost an event: within one epoch, a backdated record and a transaction's gap took the place of nine. So when the last record that was read is absent, the reader now asks Kafka for
the topic's `cleanup.policy`, and stops unless that allows compaction. Damage and an open transaction hide a record too, so it rules those out first.

- A compacted topic keeps the gap. What is left of a bookmark's records there is any subset, and a sum of hashes cannot tell a subset from other records. That would take a hash of every record.
- If the reader may not describe the topic's settings, it reads on. Stopping would halt each compacted topic with a consumer's usual rights whenever it falls behind the cleaner.
- A topic that was compacted, and no longer is, can stop a reader that was behind during the change. That costs a skip, and no event. For the same reason only the last record is held
  to this, and not the digests' counts, which would stop such a topic at every restart.

## One record is not enough, and sometimes there is none

A bookmark at first had the hash of one record. A producer that sets its own timestamps, and sends again after Kafka's disk was restored, can put that very
record back behind other ones. Each bookmark now also has the sum of the hashes of all its records. Sums add up when bookmarks are thinned out, which a chained
hash would not. Comparing them means reading those records again, so that stops at 4 MiB, in one seek. Looking at the records of all 32 bookmarks instead
would take 32 seeks, of up to 100 ms each, at every change of leader.

Hashing every record is not free: one run of `read_cost` at a load average of 30 gave 0.94, 0.97 and 1.26 µs of CPU a record without compression, with lz4 and with
zstd, against the 0.66, 0.70 and 1.0 below. The two runs were not made side by side.

We expected Kafka's `OffsetForLeaderEpoch` to settle the case in which retention has removed every record that was read. By Kafka's design it cannot, so we did
not build it: the broker trims its list of epochs with the log, and the first entry then begins at the log's start, wherever that epoch really began. After compaction
it would show a divergence, but only one whose new records compaction has removed too, which it may do to any unread record. So the partition reads on, and notes
in the catalog that it could not compare. Stopping would halt every idle topic after each restart of Kafka.

## When to look

Comparing at every fetch would read a batch twice each time. But a log can diverge only when its broker restarts or another takes over, and
both can be seen: as a new connection, or a new epoch. librdkafka reconnects in silence, so we count its connections through an interceptor
(`log/src/kafka/client.rs`). What arrives after either sign is dropped, and fetched again once the bookmarks have been checked.

Before the digests, reading cost what it did: 0.66, 0.70 and 1.0 µs of CPU a record without compression, with lz4 and with zstd, all within the ranges in
[logs](logs.md). That is one run of `read_cost`, at a load average of 85 on 32 cores.

## A stop is a commit

It holds the reason, where a skip will read on, and the bookmarks for that place. We first meant it to be fixed. But an operator who gave a
wrong address, and then the right one, would have been offered only a skip to the start of the wrong topic. So the leader looks again every
3 s and revises the stop. It keeps its first finding of a divergence, since producers overwrite the evidence.

The simulation loses tails, with and without a new epoch, and runs the real comparison. It checks that every event which the log still has is
saved in the end, and exactly once unless an epoch was reused; its operator chooses `--at-most-once` when none was. Seeds 2,000 to 4,999 had 841 such losses, and none failed. Two earlier
failures were mistakes in the new checker: it applied one table's offsets to another, and overlooked a loss of nothing but transaction markers.

## One dead broker stopped everything

Records are handed on only after Kafka has confirmed the topic's id. librdkafka sends that question to one broker that it takes for the
controller, and goes on waiting for it for minutes. We now name the broker ourselves, and ask the next as well after 250 ms. A partition
that has been silent for 2 s asks its leader for its end, or a dead leader would look like a lag of zero.

The table has the longest wait from Kafka's acknowledgement until the event was saved, while each of three brokers in turn was out for 25 s.
It is one run a row, at about 2,000 events/s and a load average of 70 to 90. Every event was counted once, in every run.

| Fault | Kafka's session timeout | Broker 1 | Broker 2 | Broker 3 |
|---|---|---|---|---|
| SIGKILL, before (465df4a) | 4 s | 33.6 s | 27.2 s | 29.1 s |
| SIGKILL | 4 s | 6.7 s | 6.7 s | 7.3 s |
| SIGSTOP | 4 s | 1.9 s | 6.0 s | 6.6 s |
| SIGTERM: a rolling restart | 4 s | 3.0 s | 1.7 s | 2.2 s |
| SIGKILL | 9 s, the default | 2.1 s | 10.8 s | 10.0 s |
| SIGSTOP | 9 s | 1.5 s | 12.7 s | 12.4 s |

Before, the wait lasted as long as the outage. Now the long waits follow Kafka's own timeout: an event that a leader acknowledged just before
it died cannot be read until there is another. `cargo run --release -p baton-testkit --example broker_outages -- target/release/baton kill`
repeats a row. For the last two, set `broker.session.timeout.ms` to 9000 and the heartbeat to 2000 in `testkit/src/kafka.rs`.

## Why each unseen loss cannot be seen

This is about reading alone. [An offset that is committed to Kafka](bugs/known_kafka_rewritten_between_landmarks.md) shows these divergences if it goes back too.

- **Events that the log loses before any of them is saved.** In the built-in log, that takes a copy of its disk that was made
  since its last start.
- **A divergence that Kafka's retention has erased.** For this, the log must have been filled again, and then trimmed to exactly the
  saved offset. With one record more, that record is compared, and with one less, the partition stops. Kafka trims its list of
  leader epochs along with the records, so that list does not help either. An idle topic whose records have expired looks just the
  same after any restart of its broker, so the partition reads on without an alarm. But if its next record has a new leader epoch,
  the status notes the time as the partition's `unverified_at`. If Kafka had no unclean election and lost no writes before that
  time, nothing was missed.
- **New events that Kafka's compaction removed before they were read,** with or without a divergence. Later events with the same
  keys are read.
- **A divergence that looks like compaction.** For this, Kafka must have used a leader epoch twice, the offset of the last saved record
  must now belong to a transaction marker or an aborted record, and the new events before it must have timestamps no later than those
  that were read. Those new events can be missed.
- **Changes that no digest covers, behind records that were all written again identically,** with the same offsets, bytes,
  timestamps and leader epoch. That takes a restored disk, and a producer that sets its own timestamps. A digest proves nothing once
  the number of its records has changed, as it does by compaction, or when the retention has taken some of them. There, a
  change is seen only if it reaches a landmark, as any run of a 127th of the retained log does.
- **New events before the table's `start`,** if the partition has no landmarks there, and Kafka diverged without a new leader epoch
  and was filled again. They are taken with the first events that an ingester reads. The status warns of this at such a stop.
