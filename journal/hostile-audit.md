# The audit meets hostile clients, and services that misbehave

The [audit](audit.md) passed thousands of faults of machines on 465df4a. Trials by hand on that same commit then lost rows and
killed nodes, in ways that it never tried. It was extended from the documents alone, as before. [Its README](../testing/audit/README.md) has the options.

## Choices

- **A grammar, not a list.** Every relation in a hostile query has the same seven columns, so any join, subquery, window and function
  can be nested in any other. Sizes are drawn over orders of magnitude. None of the queries that broke the mended
  broker was in an earlier report. About a third of the queries are answered, a third refused, and the rest stopped.
- **A stop is measured in CPU time, on an idle cluster.** Under a flood nobody can tell whose work a busy node is doing, so each round also
  sends some queries alone. The short run asserts no wall times, but still fails a node that spends 10 CPU seconds on a query that is over.
- **Memory is sampled from outside,** every 10 ms and with each node's children, since brokers run SQL in worker processes.
- **Faults with other rules get a table of their own.** After a diverged log offsets go back, and rotten bits may give wrong answers
  for a few seconds. Teaching the judge to excuse these would have weakened it for every other fault.
- **Another cluster gets its own proxy to S3.** A first cluster repairs much of what a second one deletes, so its answers alone would miss the harm.

## What it finds in 465df4a

These were short runs on a shared machine, most with `--seconds 1 --rate 300 --history 200000 --partitions 6 --pace 4 --ingesters 2 --brokers 2`.

| Flags | Found |
|---|---|
| `--hostile --seed 2 --attackers 6` | A broker over its memory after 4 s. Within 35 s, brokers, ingesters and servers had all been killed at twice their memory |
| `--seed 601 --kafka --kafka-faults 8` | None of four diverged logs stopped its partition. With one Kafka broker down, events waited 28 s |
| `--seed 603 --s3 --etcd --intruders 4` | A copy of the catalog made 966 changes to the live storage. The other three intruders made none, but named no setting |
| `--seed 605 --rot 4` | Wrong sums after 10 s in three cases of four, and for good after a purge and after a summary |
| `--seed 604 --retention 3` | A leap of the clocks emptied both tables. Old events were neither stored nor counted |
| `--seed 602 --s3 --s3-faults 8 --repeats 1` | A repeated request got 409. The eight illnesses of S3 brought no wrong answer in this one round |
| `--seed 606 --s3 --etcd --no-conditional-writes` | Nothing could be written, and the run never got past its first load |

## What it found after the fixes

| Flags | Found | Mended in |
|---|---|---|
| `--seed 611 --seconds 1 --rate 400 --partitions 8 --pace 2.5 --brokers 2 --rot 4 --repeats 2 --retention 3 --clocks` | **Lost rows.** Once the built-in log had started under a clock that was ahead, two starts from one disk got the same identity. An older disk then went unnoticed, and 30 of 90 new events were never counted. 465df4a has this too | 2f6fe6c, in part |
| `--seed 615 --seconds 420 --rate 400 --partitions 8 --pace 2.5 --brokers 2 --etcd --s3 --kafka --kafka-faults 3 --s3-faults 3 --intruders 1 --rot 1 --retention 1 --repeats 1 --clocks` | **Lost rows,** on b78b2f8. In that same case the partition now stops, but the skip passes over those 30 events | f470db1 |
| `--hostile --seed 6` | `SELECT DISTINCT ... ORDER BY 1 LIMIT 3312979316` made a broker abort, since an operator sized its table by the limit | 38a9a95 |
| `--hostile --seed 3` | A long constant under a window was an internal error. It is now refused as too large, but the worker still logs a panic, which fails the audit | 38a9a95, in part |
| `--hostile --short --seed 1` | A broker ran all of a PostgreSQL client's pipelined statements after the client had left | 3d1ff8f |
| `--hostile --seed 6` | Twice in eight minutes on 5067893 a broker passed its memory by more than a tenth, and it reached 1,538 MiB. The large limit may have been the cause, but that was not shown. On b78b2f8 the same seed passed, with at most 730 MiB on any node | |

## What longer runs found, with all of this round's features

Each ran alone on a machine of 8 cores.

| Flags | Found | What changed |
|---|---|---|
| `--hostile --short --seed 1` | Searches of a compressed dictionary kept all of a server's threads for over 20 s after their query had ended | [Binding is charged](scan-bounds.md#binding-is-work-too) to the work budget |
| `--hostile --seed 701`, at 517 s | Servers of 1 GiB passed 2 GiB over hundreds of small files of 2,000 columns | [Their metadata is bounded](bytes.md#the-metadata-of-files-that-are-in-use) |
| The same, at 1,340 s | The log node was busy a second after a query. No query reaches that node, and a large table had been dropped 5 s before, so it was probably deleting that table's files. That was not shown | Later, [deletions were paced](#why-nodes-that-run-no-query-were-busy) |
| `--hostile --seed 707`, at 434 s | Twelve runaway regular expressions over a small table counted as cheap scans. Each kept a thread for its 0.4 s, and two ordinary queries waited over 2 s | Such scans now have [threads of their own](scan-bounds.md#regular-expressions-have-threads-of-their-own) |
| `--seed 702 --seconds 600 --etcd --s3 --kafka --kafka-faults 4 --s3-faults 4 --intruders 2 --no-conditional-writes` | `baton catalog take-over` needed a conditional write for its snapshot | It no longer does |
| The same, after that fix | Servers that started while S3 damaged every body took the record of the owner to be lost, and exited | They read it again |

After those fixes, on b634b47:

| Flags | Result |
|---|---|
| `--seed 702`, as above | Passed: 141 faults, 52,250 right answers |
| `--seed 703 --seconds 400 --rot 4 --retention 3 --repeats 1 --clocks` | Passed: 236 faults, 27,199 |
| `--seed 711 --seconds 480 --erasure-gap 5 --no-timings --keep-local 60 --bulk 1000000 --long-queries --roll-ups 1 --s3 --etcd --s3-faults 1` | Passed: 252 faults, 22,010 |
| `--seed 712 --seconds 420 --erasure-gap 5 --no-timings --keep-local 20 --long-queries --roll-ups 1 --redefine-gap 15 --clocks` | Passed: 285 faults, 21,910 |
| `--short --seed 13 --long-queries` | Passed: 17 faults, 1,210 |
| `--hostile --seconds 1200`, seeds 701 and 707 | Passed: 7,748 attacks |
| The same, seed 708 | **Failed once** in 4,678 attacks: a coordinator was busy a second after a query. It runs no part of a query, and the cause was found only later (below) |
| `--seed 704 --seconds 600 --s3 --s3-faults 8` | **No verdict.** With the catalog in the test's S3, that store used 2.4 cores, a fifth of the queries failed, and the run was stopped after 20 minutes |

## The first whole hours

Each run had a virtual machine of 8 cores to itself. `perf record -a` ran beside the hostile ones, to show what a busy node had been doing.

| Code | Flags | Result |
|---|---|---|
| 5f6b608 | `--hostile --seed 803` | **Failed** at 437 s and 447 s: brokers had 1,159 and 1,152 MiB. [Replies counted only once they had arrived](bytes.md#the-sum-of-the-budgets) |
| 5f6b608 | `--hostile`, seeds 801 and 802 | Nothing had broken when they were stopped, at 1,170 s |
| With the changes of cf5e7b3 to cf72eab | `--hostile --seed 803` | **Passed the hour:** 11,545 attacks, 50 tables, 27 GB of events. At most 771 MiB on any node, and 0.6 s for an ordinary query |
| The same | `--hostile --seed 708` | **Passed the hour:** 12,960 attacks, 47 tables, 22 GB of events. At most 735 MiB, and 0.55 s |
| The same | `--seed 704 --seconds 600 --s3 --s3-faults 8` | Passed: 166 faults, 34,977 right answers and 2,159 errors. [The catalog's trims had been timing out](file-sequence.md#the-head-in-an-object-store) |
| 13c4159 | `--hostile --seed 804` | **Passed the hour:** 11,657 attacks. At most 756 MiB, and 0.42 s |
| 1f2d7da | `--seed 704` and its flags again | Passed: 225 faults, 36,927 right answers and 3,412 errors |
| 1f2d7da | `--hostile --seed 805 --seconds 1000` | Passed: 2,989 attacks. At most 661 MiB, and 0.64 s |

The changes of cf5e7b3 to cf72eab were built before they were rebased, so their three runs had no packs of checkpoints, stored samples or mirrors of tails. 1f2d7da has all of those.

### Why nodes that run no query were busy

They were deleting files. A node counts as busy at 150 ms of CPU time in half a second, and a leading coordinator usually takes about 20 to 60.

- The first trim that has anything to delete comes with the third snapshot, and unlinks 4,000 commit files. In seed 803 it came at 955 s, and the coordinator took 160 and
  230 ms in two half seconds. Other runs had not reached it by 1,100 s, which fits seed 708's failure at 1,178 s.
- Garbage is due all at once, 90 s after a table is dropped, and the kernel frees each file's cached pages on the thread that deletes it. That took 150 ms in seed 801.
- The log deletes a dropped table's files in one sweep, within 10 s. That fits seed 701, but we did not catch it in a profile.

None of this is a query's work, so the audit could have excused those nodes. We left its rule alone, since a burst that nobody waits for takes a core from queries all the same.
A directory now gives deletions a tenth of a core (`storage/src/store/deletion_pace.rs`). The price is that a full disk empties more slowly.

We first paced single files, and guessed that handing one to a thread costs 100 µs. A trim then still took up to 130 ms in a half second, much of it in timers and
hand-overs. So a thread now deletes for 3 ms at a time (13c4159).

## Where the audit itself was wrong

- It demanded that a load's file can be repeated at any time. With the catalog in a slow S3 (`--seed 614`) a step took longer than `--load-timeout`,
  and the load was rightly abandoned. That answer is now allowed once the load is that old, if none of its rows show.
- A PostgreSQL client left by an orderly close, which waits behind what the server has not read. It now resets the connection. The broker's defect above showed either way.
- A request that was refused while it was still being sent counted as a broken connection. Its refusal is now read, and must be there.
