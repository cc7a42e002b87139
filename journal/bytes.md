# Bounds in bytes

**The problem.** Checkpoints, seals, merges and files were bounded in rows. Unique strings of 10 kB made merges that killed one server
after another, and 5 MB of events for a table of 2,000 columns killed both ingesters. [docs/concepts/memory.md](../docs/concepts/memory.md) says what
holds now. This page says why.

## What was measured

Each run is `baton up --memory 1GiB --threads 4`, on a busy machine, once. The figures are the highest `RssAnon` of any node of a role
in MiB, sampled every 20 ms. A node was killed at 2,500. `testing/audit/run --hostile --attackers 0 --trials 0` sends events of the same kinds.

| Events | | Ingester | Server | Log | Broker |
|---|---|---|---|---|---|
| Unique strings of 10 kB and 1 MB, in appends of 30 MB from 24 clients | Before, with only 69% of the events taken | 1,204 | 1,806 | 817 | 1,153 |
| | After, 2.1 GB | 474 | 230 | 179 | 136 |
| A backlog of 1 GB on 256 partitions | Before | 1,991 | 970 | 1,396 | 102 |
| | After | 652 | 231 | 488 | 102 |
| 1.6 million events, each with two of 2,000 columns | Before | both killed | | 273 | 375 |
| | After | 494 | 187 | 207 | 198 |
| 200 Kafka tables of 4 partitions, with a backlog of 8 MB on each | After | 835 | 69 | 15 | 32 |

The backlog on 256 partitions settled 9 s after the ingesters were woken, where it had taken 5 s with twice the memory.

## Decisions

**Reserve first, from a budget for each kind of work.** One budget for a whole ingester would waste less. But a seal runs at low
priority and may wait long for deep storage, and checkpoints, or the repair that would free it, would queue behind it.

**Files are no larger than the smallest server can rewrite.** Servers fetch files whole, and merge them in memory. Streaming both would
allow any size, but needs another writer and ranged reads. So servers report their `job-memory`, and the coordinator lowers its limits.
Small nodes pay with more files. The policy counts a file's size in rows, of which long ones count for several, so the tiers that made
compaction converge before still do.

**The writer can give up.** No estimate from the inputs is safe: a column that is constant in each input takes nothing there and eight
bytes a row when they are merged, and a lone value in a block of nulls takes 150 bytes. The worst case is so far from the usual one that
reserving for it would make every wide table's files tiny. So work reserves for a guess, the writer fails when its output passes that,
and the rows are written again in halves. Only a checkpoint, which cannot be cut once it has been fetched, is charged the worst case.

**Absent fields take no memory.** Ending a checkpoint when its padded columns are full would have left 1,800 rows in each, at 2,000
columns. A column now records the runs of rows that lack it.

**Only partitions that are behind take turns.** Reserving for every fetch would let idle partitions' long polls hold all the memory. A
partition that keeps up can get only what arrived in the last moment, so the rate of events bounds those together. The same goes for
Kafka's consumers, which are closed while they have a backlog and no turn.

## What went wrong

- **Budgets alone did not hold for Kafka.** With its buffers bounded, the ingester of the last row still passed 1,800 MiB. It read about
  a gigabyte a second on 400 threads, and both allocators kept what had been freed. With two arenas and a fixed threshold for mappings
  in the C library it passed 1,800 too; without huge pages as well it took 1,592; and with mimalloc's delay before it returns pages
  set to zero as well, 527. Those settings cost page faults, so a node uses their like only above half of its memory
  (`cli/src/node/pressure.rs`). That gives the 835.
- **A leader that inherited more than fits was slow to recover.** It used to fetch all unsealed checkpoints whatever its memory. Once it
  fetched only what fits, it sealed one checkpoint each time that it looked, twice a second, and the simulation found events that took
  over 15 s to appear. It now seals as soon as a checkpoint arrives.

Each Kafka partition still has a client of its own, with four threads. Sharing one among a cluster's partitions would save about a
megabyte each, and was not tried.

## The metadata of files that are in use

A long run of the [hostile audit](hostile-audit.md) (seed 701) took servers of 1 GiB past 2 GiB. Its table had 2,000 columns and events spread over eight years, so it had
hundreds of small files with a megabyte of metadata each. The cache of open files kept within its bound, but that bound counted only what the cache held. Each scan kept all
of its files open, and every file that had been scanned then waited up to 2 s for its [recheck](rot.md). A file that the cache had dropped was opened anew by the next scan, and kept again.

Now a scan with that much metadata reads its files in rounds, under a budget, and the recheck comes early when its list is full. On that table, under the same attackers, a server's
peak fell from over 1,150 MiB to about 600.

## The sum of the budgets

Each budget held, but nobody had added them up. With what a pool of scans keeps beside its partials, and the allocator's spare mappings, the
shares came to 113% of a small server, 108% of an ingester and 107% of a broker, before stacks and sockets.

| Option | |
|---|---|
| Smaller fixed shares | Every new budget would mean new numbers for all, and large nodes, whose caps already leave room, would lose too |
| One pool for the node, from which all budgets draw | It wastes least. But work that holds one reservation waits for another, as a job does for a fetch, so a common pool can deadlock |
| Refusing scans while the resident size is high | It sees everything, but late, and a fragmented heap would refuse queries for good |
| **Lowering all defaults alike until the sum fits** | `cli/src/node/memory.rs` has the sum, and a test holds it against the memory for each role and size |

Only the last was built. Jobs keep their quarter, because it sets the size of every file in the cluster. The price is on small nodes: at 1 GiB, a
server's scans have 115 MiB for their partials, where they had 154.

Two things were outside every budget:

- **A scan that reads its files in rounds** checked each round's partial, but not their merger, and the pool did not count it between rounds.
- **Replies on their way into a broker** counted only once they had arrived. The transport had room for four at once, of any size, and decoding copies each.
  Four nodes that each had 150 MiB of long strings to send took brokers of 1 GiB to 1,159 MiB (`testing/audit/run --hostile --seed 803`, at 437 s). A large reply is
  offered before it is sent, so its scan now reserves for it then. It is charged to the scan's own reservation and not to a common one, so that a
  group-by that is too large by itself is partitioned, and is not told to try again.

## Large summaries

An attempt at a summary reserves three times its groups' bytes, and its inputs. So a server with 4.7 GiB for jobs builds about three large ones at a time.
[adx-regression.md](adx-regression.md) says what that costs after a load.
