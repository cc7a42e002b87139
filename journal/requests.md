# What hundreds of thin tables cost

**Problem.** Each active partition wrote an object a second, and its tail kept them all until its seal, ten minutes later. A review ran 100 tables at
400 events/s and found 310,000 files after 14 minutes and 0.95 GB on an ingester. At 200 partitions, garbage was made faster than it was deleted. Each Kafka
partition had a client with four threads. The aim was 300 tables of 4 partitions with under 10 objects a second, 1 GiB and 100 threads.
[docs/guides/sizing.md](../docs/guides/sizing.md#the-monthly-bill) has the results, and `scripts/many-tables` repeats them. The alternatives below were reasoned about, and not built.

## Packs

An ingester writes one tick's checkpoints end to end as one object (b9de1bb). Each stays a file with its own id, checksum and commit, so rule 1 is untouched.

**When may a pack go?** Counting references in the catalog looks natural, and is wrong: when the count reaches zero, the commit of another of the pack's
files may still be on its way. The floor already settles that for files that were never committed. So a pack has its files' stamp, and goes once the floor is above
that and no tail lists it. The catalog stores nothing about packs. `scripts/plant-bugs pack-deleted-while-in-use` removes the second condition, which the simulation notices at seed 0.

**Repair.** Writing a pack again needs all its files, and no node need have them. Patching one range in would let a late repair undo another node's. So a repaired
file becomes an object of its own. The price is that a damaged pack stays damaged until it is garbage, which the audit cannot tell from no repair at all.
An end-to-end test covers the repair.

**Erasure.** One table with a chunk of a day would keep every pack, and so all tables' erased rows, for a day. Sealing everything after a fixed time would
override `chunk`, and would not help a partition that cannot seal. So old checkpoints are rewritten to an object of their own instead.

## Merges in the tail

Packs alone would leave about 400,000 checkpoints in the tails, which travel whole with each commit. Sealing sooner, into packs, would put packs into the timeline,
where they could last for ever. So a leader merges 16 thin checkpoints into one, which rides in the next pack for nothing. A merge moves no offset, so a repeat
of it would be accepted and would retire its own file; it therefore names the number of merges before it. Tails still travel whole, which takes the coordinator a sixth of a core here.

## Kafka

Quiet partitions share a client, and readers are tasks (7e4bb41). One client for all partitions would be simpler, but a record that waits in librdkafka keeps Kafka's whole reply
in memory, other partitions' records included, which would break the bound in bytes. So a busy partition still gets its own client and takes turns. Calls that wait for Kafka
have threads for each broker, so that a dead one cannot hold up the others.

## Wrong guesses

- I took a semaphore around `spawn_blocking` for a bound on threads. With 16 permits, an ingester still reached 266 threads, nearly all asleep and all started in the 30 ms after
  a tick. Presumably a thread that has returned its permit is not yet idle when the next task arrives. A second pool with a fixed size brought that to 89.
- The first runs showed events visible after 14 and 24 s. They were timed from before the send. Timed apart, the test's one Kafka broker took up to 26 s to
  acknowledge an event, and Baton at most 1.75 s after that. Why Kafka was so slow was not found out.
- Listings cost as much as writes. Every node listed the owner's records every 2 s, which would be $1,100 a month at the target. Now two reads show that nothing has changed.

## Still open

- Partitions that began together seal together, so one minute in ten has over 20 objects a second.
- Brokers and coordinators remember each table's last 16,384 changes. They grew by about 100 MiB in 20 minutes here, and would go on for two hours.
- Rejected events are still a sample: the first 256 bytes of up to 100 for each checkpoint.

## The emulators of Azure and Google

- **Azure** was run once by hand against Azurite. The tests of a store pass, and a cluster with its catalog there ingested, sealed,
  answered and deleted garbage.
- **Google Cloud Storage** was run once by hand against fake-gcs-server 1.56.1. That emulator refuses the plain uploads that
  Google's XML API takes, so a proxy marked each as a signed upload, and added an `ETag` to replies. With etcd and
  `GOOGLE_DISABLE_BULK_DELETE=true`, a cluster then worked as on Azure. The emulator ignores conditional writes, so the tests of a
  store stop there, and a new cluster refused to keep its catalog in it. Conditional writes and batched deletions are therefore
  untested.
