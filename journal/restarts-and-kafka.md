# What a restart reads from Kafka, and from which replica

## The problem

After each break in reading, a partition's leader compared all its digests and landmarks with Kafka ([why](bugs/known_kafka_rewritten_far_back.md)). A restart of an ingester so read 234 MB
of an idle topic of 50 MB, and 1,560 MB of one of 500 MB. At ten million events a second, each deployment would start a day of cold reads on Kafka's disks.

We first blamed the digests alone. But a partition also has up to 256 landmarks, and each costs a reply of 256 KiB and what the client fetches ahead. So those had to be bounded too.

## What can show a rewritten log

No reading of a constant size can show every change in a log, since [a summary that could would hold the log](bugs/known_kafka_rewritten_between_landmarks.md). So the question is when the whole check can be left out.
A log that has other records than were read has gone back, and there are three ways for that.

| What went back | What shows it without the whole check |
|---|---|
| A partition's broker, while Kafka's metadata did not | Its next leader has a new epoch. The epoch is in the hash of the last record, which every reader compares |
| All of Kafka | The offset that each checkpoint commits to a consumer group has gone back too |
| The metadata and a partition's broker, but not the broker of that group | The last 4 MiB, unless producers have written those again with the same bytes, timestamps and offsets |

## The options

| Option | Why not, or why |
|---|---|
| Stop after a fixed number of bytes | A cluster that may not commit offsets would no longer notice a change beyond that |
| Remember in the catalog what has been compared | It spares a second restart's reading only if Kafka has not restarted meanwhile, and nothing tells that |
| **Compare only what the committed offset does not vouch for** | Chosen. It was already there for the cases that no digest can show |

If the offset is still in Kafka, Kafka has not gone back to before it was committed, so the records before it are as they were. If it is lower, the records from there on are compared, as before.
If there is none, or it may have expired, or Kafka does not say within 30 s, all are. A stopped partition that seems to be put right also compares all.

A new leader goes by the offset that it has inherited. Its own first commit would vouch for a Kafka that was restored before it began.

**What this gives up** is a small part of the third row: if the last 4 MiB are identical there, a change shorter than a 127th of the log is no longer seen. The guide never promised more.

### The landmarks

The first version also compared only six of the landmarks, to keep a restart under 16 MB a partition. **That was a mistake:** it missed runs of up to a sixth of the log, where the guide promises a 127th.
`known_kafka_rewritten_under_a_kept_offset` shows it. Kafka sends whole batches, so the promise costs at least 127 of them, whatever a client does.

| Option | Why not, or why |
|---|---|
| Six landmarks, and others after each change of leader | It breaks the promise |
| Compare all only if the partition's leader epoch has changed | A restored controller gives out the same epochs again, at the same offsets if the backup was cold |
| Spread the comparisons over hours | The bytes are the same, and wrong counts last longer |
| **Compare all, and fetch one batch for each** | Chosen. A client of its own asks for 8 KiB and fetches nothing ahead, and each reply is used to its end |

| MB that a restart reads; one run each | 0.4.1 | Six landmarks | Now |
|---|--:|--:|--:|
| Two partitions, 50 MB, batches of 1 MB | 234 | 20 | |
| Two partitions, 500 MB, batches of 1 MB | 1,560 | 20 | |
| One partition, 60 MB, batches of 1 MB | | At most 16 | 65 |
| One partition, 60 MB, batches of 16 KiB | | | 6 |

So the aim of 16 MB is met with the Java producer's default, and **missed with batches over about 45 KB:** a long partition costs 128 to 256 of them. One ingester compares one partition at a time, and rests in between.
`ops_restart_reads_the_whole_topic_again` counts these bytes.

We suspected that a takeover of 1,200 quiet partitions had become twice as slow since 0.4.1. It has not. In two alternating runs of `known_many_kafka_partitions_resume_late` at a load average of 50,
events waited 1.9 and 2.4 s after the kill with 0.4.1, and 1.8 and 1.5 s now. After Kafka's restart they waited 2.4 and 1.2 s, and now 2.4 and 2.9.

## The replica in the ingester's zone

A node's `--zone` is now its `client.rack`. With two brokers in two racks, an ingester fetched all of 30 MB from its own, where it had fetched all from the other, and events showed within 1.0 s.
Kafka ignores the property unless it has a replica selector. Shared probes still ask the leader.

A replica that is cut off from its leader goes on answering, with no new records, and librdkafka would stay with it for five minutes. So a consumer that has received nothing for 8 s, while the leader has more,
is replaced. That follows from reading librdkafka, and has not been tried on a real Kafka.
