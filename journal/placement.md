# Placement

The target has 900,000 parts in two copies on 120 servers, and one server holds 15,000 of them, 2 TB. The coordinator must
not walk them all to learn that nothing is to be done, and the loss of a server must not become a storm.

The catalog *is* the placement: each part names its holders. `coordinator::placement` is an index of that by server, kept
current from the difference between two versions, with a queue of the parts that something has happened to. It is pure, so
the storms below run the real code with servers that load at once.

A copy goes to one of eight sampled servers in another zone: of those not much fuller than the middle one, the one with the
fewest parts near it in time. Always taking the emptiest server would send all the newest data, which every dashboard
reads, to a newcomer.

## Storms

`cargo run --release -p baton-coordinator --example storms [PARTS SERVERS]`; three zones, parts of 130 MB on average, the
default pace of 50 MiB/s into a server and 2 GiB/s in all. `tests/storms` runs the same with 30,000 parts.

| | 900,000 on 120 | 3,000,000 on 1,000 | Limit |
|---|---|---|---|
| Disks from the mean, after growth / at worst after any storm | 0.0% / 3.0% | 0.0% / 3.0% | 10% |
| A lost node: parts, time to repair after the grace | 14,963 in 919 s | 6,018 in 369 s | the pace |
| Survivors that take part; the busiest one's share | 119; 0.85% | 999; 0.19% | all |
| Parts repaired out of the order of newest first | none | none | |
| Down 20 s and up 20 s for 10 minutes: share of its data moved | 0.0% | 0.0% | 10% |
| Rolling restart | nothing | nothing | nothing |
| 10% more nodes: share of all data moved | 8.8% | 8.8% | 12% |
| A lost zone: parts without a copy; data moved over data lost | none; 1.00 | none; 1.00 | none |
| The longest call into placement, which a handoff may wait for | 96 ms | 220 ms | |

The longest calls are wall time on a busy machine. On the large cluster it is the loss of a zone; the others took at most 10 ms. With a grace of only 5 s, which the
flapping node outlasted until it had doubled twice, 2.3% of its data moved (300,000 parts on 40 servers). The grace [no longer doubles](bugs/promise_restarts_delay_repair.md).

## Trade-off 4: by part, or by group

With placement groups, a hash of its name puts a part in one of a fixed number of groups, and only the groups are placed.
Commit 4583c45 has that as `examples/groups.rs`, with the same algorithm placing the groups; the next commit removes it.
It was built as far as the simulation, not into the cluster.

| 900,000 on 120 | By part | 4,096 groups | 16,384 groups |
|---|---|---|---|
| Building the index when a term begins | 430 ms, 62 MiB | 2 ms | 6 ms |
| Disks from the mean | 0.0% | 1.1% | 0.3% |
| Copies on the same server as another of their ten minutes | 0.0% | 8.7% | 8.7% |
| Share of a dead node's reads that falls on one survivor | 1.4% | 7.4% | 3.2% |
| Survivors that repair | 119 | 68 | 119 |

| 3,000,000 on 1,000 | By part | 4,096 groups | 65,536 groups |
|---|---|---|---|
| Disks from the mean | 0.0% | 9.6% | 1.0% |
| Share of a dead node's reads that falls on one survivor | 0.3% | 13.1% | 1.8% |
| Survivors that repair, and the time at the set pace | 999, 369 s | 8, at least 1,927 s | 132, at least 366 s |

By part wins. All that groups save is half a second and an eighth of the coordinator's memory, because the catalog has to
list every part anyway. Against that, their number has to be chosen for a cluster size that nobody knows yet, and a group
must hold every table's replica count and can leave no single part behind when a server is down. Groups would write one op
for a move instead of hundreds, but a repair at the set pace is only 16 ops a second.

## Counts

`cargo run --release -p baton-coordinator --example counts DIR`, twice. One process, 900,000 parts, a snapshot of 43 MiB and
4,000 commits after it, on a machine with twice as many busy threads as cores:

| | Measured | Limit |
|---|---|---|
| A replica has the head | 1.7 s, 416 MiB (533 at the peak) | 5 s, 1 GiB |
| Placement has indexed it | 2.1 s, 478 MiB | 5 s, 1 GiB |
| Planning 50,004 parts | 3.6 ms | 10 ms |
| Drafting a commit of five ops; and following it in placement | 23 µs; 85 µs | |
| Encoding a snapshot | 0.2 s | |

We expected to need a bulk loader for the timeline and a leaner `Part`. Neither was needed.

### As real processes

`cargo run --release -p baton-testkit --example scale -- target/release/baton`: 120 servers, 40 ingesters on 40 partitions,
and 900,000 one-row segments in two copies, uploaded through a broker, in a file system in memory. Both runs shared 32 cores
with other work at a load average of 100 to 175, so the times are upper bounds and vary widely.

| | First run | Second run | Limit |
|---|---|---|---|
| A broker is ready after its start | 1.4 s, 576 MiB at the peak | 2.6 s, 576 MiB | 5 s, 1 GiB |
| A coordinator is | 3.7 s, 566 MiB | 3.0 s, 580 MiB | 5 s, 1 GiB |
| The coordinator's peak while all were loaded | 780 MiB | 804 MiB | 1 GiB |
| The peak of the broker that took the uploads | **1,674 MiB** | **1,049 MiB** | 1 GiB |
| Handoff with 1,000 segments; with 900,000; during a repair | 51; 50; 60 ms | 167; 98; 110 ms | twice |
| Idle for 15 s | no commit, no move, 7% of a core | the same, 11% | |
| A killed server's 15,009 segments have two copies again, after a grace of 10 s | 13.5 s | 17.8 s | |
| Queries of 1,000 segments meanwhile, none wrong or failed: median, slowest | 19, 307 ms | 64, 303 ms | |
| An uncached query of 50,000 segments on 120 servers, three times | 2.7, 1.4, 1.8 s | 2.2, 0.8, 0.5 s | |

A handoff's 50 ms is the wait for the next commit. The broker's memory was not the catalog: each of 512 uploads at once was
checked on a thread of its own, and each thread kept a heap of huge pages. In the second run small files are checked in place.
That still missed the limit by 2%.

A third run had an idle machine of 8 cores, idle threads that end sooner, and large blocks [mapped on their own](top-n.md). It met every limit:

| | |
|---|---|
| A broker is ready; a coordinator is | 0.7 s, 570 MiB; 0.9 s, 629 MiB |
| The peak of the broker that took the uploads; of the coordinator | 590 MiB; 726 MiB |
| Handoff with 1,000 segments; with 900,000; during a repair | 51; 51; 51 ms |
| Idle for 15 s | no commit, no move, 4% of a core |
| A killed server's 15,010 segments have two copies again, after a grace of 10 s | 13.1 s; 1,415 queries meanwhile, all right, the slowest 28 ms |
| An uncached query of 50,000 segments, three times | 1.1, 0.14, 0.08 s |

## What went wrong

- **A fixed stride for sampling servers fell in step with the zones.** It looked fine at 60 servers. At 1,000 the stride came
  to 3, so each sample lay in one zone and new parts had to be rebalanced (18 TB); at 120, twelve survivors took no part in
  a repair. Only the full-size runs showed it. The stride now comes from the part's name too.
- **Balancing gave up at 113 parts of 200.** It looked at every third of 300 parts, and so at the same hundred for ever.
- **Newcomers got 1.8 times more of one end of the history than of the other**, because that stride grew as the excess shrank.
  A constant, long stride goes round many times, and gives each quarter the same within 4%.
- **With zones of unequal size, a server stayed twice as full as its neighbours**: it was below the cluster's mean, which a small
  zone had pulled up. When the cluster cannot be evened out, each zone now is.
- **The broker let in four uploads at a time**, each waiting for a commit: at most 80 files a second, three hours for this
  test. It now bounds their bytes.
- **Balancing churned on servers with few, large files**: over 9 GB in 14 minutes, for a table of 12 to 20 GB. With a dozen files a disk is seldom within 7%
  of the mean, and each compaction takes a few away. It now starts only when a server is also six typical files from the mean, since new files mend
  less than that by themselves. In `tests/storms`, a stream that is compacted on 6 to 120 such servers moves nothing. The price is that small disks may
  differ by more than 10%.
