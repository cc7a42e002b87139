# An independent check of the live path

Ticks, live shards, pins by a quorum, paged reads, clustered copies and a new rule for `dedupe` came together, after 0.4.1. A model that wrote none of them listed what they promise,
recorded clients under faults, and judged the record by a model of its own. It also read the changes to older tests.

## What was found

| Finding | Script | State |
|---|---|---|
| A batch that was sent again after 12 s counted twice, with a window of ten minutes, if a million later ids were stamped a window after it | `keys_million_later_ids_let_timely_copy_through` | [Fixed](dedupe-time.md) by 81d0cfbf, and right at fa9f09fa |
| `baton up` never answers if it had three coordinators and two brokers, and is started again with one of each. 0.4.1 answers in 3 s | `ops_up_with_fewer_nodes_never_answers` | Fixed after this check |
| Two tests of rebuilt ids passed with the bug that they are named for | See below | Replaced |
| The audit had two coordinators, so it had never run with a quorum | `testing/audit/run --coordinators 3` | The flag is new, and has not been run |

Both bugs were found by asking what the new code assumes, and none by random faults.

## How the record is judged

`promise_live_path.py` starts three coordinators, three members of etcd, three brokers, three ingesters, six servers and Kafka, each in a network namespace. Its table has a tenant column and `dedupe`.
One record in twenty repeats an id, with the same stamp, at the window's edge or a millisecond beyond. Every other 75 s, some events are late or early. Rows are deleted, loaded and replaced, and one user's grant changes every two seconds.
Viewers refresh sliding windows as the admin or under a row filter.

Each question groups by the partition. So a tenant's answer, which names no offsets, still shows how far it has read, and that must lie between the offsets of the neighbouring versions.
A run that ends also requires the judge to find three planted wrongs.

## The promises

| Promise | Where | How it was checked | Verdict |
|---|---|---|---|
| Every saved event counts once, and never disappears | README 1 and 3 | Each answer's counts and sums against the model; offsets never fall | Held |
| A chunk is read in one version, and a change hides exactly what had been saved | README 2, erasure.md | Each deletion's and replacement's fence against the offsets around it | Held |
| An answer is at most 15 s behind, or says how far; a limit of 0 reads one's own writes | README 3, api.md | Against the times at which Kafka acknowledged | Held |
| An answer is complete, names what it lacks, or is an error | README 5 | Partial answers lack exactly their intervals. Only few were partial | Held |
| No answer goes backwards, or lacks a confirmed change or revocation | README 6, versions.md, SECURITY.md | Versions in real time across brokers; rows against the grant of their version | Held |
| A row filter hides other rows, offsets and `stats` | SECURITY.md | Each tenant's answer | Held |
| Each record is stored or counted | README 7 | The status's `duplicates` and `rejected` at the end | Held |
| Two records' own stamps decide a repeat, and every timely copy is found | deduplication.md | The model's rows | Broken, then fixed |
| No query fails for one lost node, without etcd, or without any coordinator; without etcd also if a coordinator and a broker are down | README 4, failures.md | No error on the other brokers during such a fault or its repair | Held in runs 1 to 4, and failed in run 5 |
| Forgetting a broker mends a lost quorum | failures.md | `promise_quorum_can_be_mended`: six variants, each answering a second later | Held |
| No failure of live shards changes an answer | live-shards.md | The runs with four shards, and `promise_live_shards_through_changes` | Held |
| Damage on a disk never reaches an answer, or takes a node down | failures.md, disk.md, README 8 | `promise_paged_reads_despite_damage` | Held |
| 0.4.1 upgrades node by node while it ingests and answers | upgrading.md | Faults between the restarts, and after the finish | Held, but for `baton up` |

## The runs

Runs 1 to 3 had the product of 82eea38f at a low level of optimisation, and the others that of fa9f09fa, fully optimised. All shared 32 cores with builds or with CI.

| Run | Flags of `promise_live_path.py` | Faults | Answers judged | Wrong | Outcome |
|---|---|---|---|---|---|
| 1 | `--live-shards --seed 1 --seconds 420` | 32 | 7,042 | 0 | Passed, with 4,454 live reads and 2,043 queries that started again |
| 2 | `--live-shards --text-tenants --seed 2 --seconds 240 --upgrade-from` 0.4.1 | 40, and 16 upgrades of a node | 6,171 | 0 | Passed |
| 3 | `--live-shards --storms --seed 3 --seconds 240 --set live-memory=1MiB` | 40 | 4,242 | 0 | Passed, with 935 evictions |
| 4 | `--seed 4 --seconds 540 --viewers 32`, so without live shards | 21 | 8,668 | 0 | **Failed:** the cluster was not healthy within 120 s |
| 5 | `--live-shards --text-tenants --seed 6 --seconds 540 --viewers 32` | 4 | 2,022 | 0 | **Failed, and was stopped:** 22 of 167 queries failed in the 120 s after a broker's pause |
| 6 | `--storms --seed 5 --seconds 200 --upgrade-from` 0.4.1 | 0 | 403 | 0 | Stopped before its first fault |

**Runs 4 to 6 say nothing good about recovery, and were not repeated.** They were pinned to four cores while the machine's load average rose to 470. etcd did not answer although it had no fault, and hundreds of
heartbeats timed out. That is very likely the cause, but it was not proved. Run 1 once took 45 s to recover, with the same signs. So the default settings have no passed run yet, and run 4 should be repeated on a quiet machine.
A first trial objected to every tenant's answer, since the judge expected `stats` to be null where its members are. That was the judge's mistake.

| Other check | What ran | Outcome |
|---|---|---|
| `promise_paged_reads_despite_damage` | 3 million rows with an index and a clustered copy, in 16 rounds each on a tmpfs (82eea38f), a disk and cold (fa9f09fa). Files were damaged 837 times | 15,684 right answers, no wrong one, and no death. Errors came only while servers restarted |
| `promise_live_shards_through_changes` | 14 kinds of change under several shards, such as a tenant column that is renamed, widened or dropped, a rollback and a replay (82eea38f) | 1,344 right answers. An earlier run timed out waiting for fresh events, in the minute in which run 1 was starved |

## Are the changed tests as strict?

- **`keys_rebuilt_ids_let_repeat_through` and `keys_rebuild_of_ids_misses_stamps` were not.** Each sent two copies of one id, on both sides of the window's edge. If the rebuild lost the id, the first copy was stored and
  the second dropped for it, which gave the expected count. Each side now has its own id or its own run.
- **The simulation's model of `dedupe` is as strict as the new rule allows.** It lets a late copy go either way, where the old one fixed every verdict. It no longer models format 10, so the time before an upgrade's finish has only real processes.
  Its check that no commit moves the window into the future cannot fail in format 11, where that time is always 0.
- **`input_repeated_events_count_twice` is as strict at the edge,** but its late record now gets the same verdict by both rules. `keys_restamped_copy_after_a_pause_counts_twice` tells them apart.
- **The other scripts of stamps are as strict or stricter,** since they try a millisecond on either side. `keys_restamped_copy_after_a_pause_counts_twice` now expects the count that it once called a bug. That is the rule's cost, and the changelog names it.
- **The simulation's ledger asks less of a pin, by design:** a version that only a minority has may be missed. It still requires every version that a client was shown or had confirmed.
- **Ticks weakened nothing.** Each check of a checkpoint also runs on those in a tick, and faults strike at `CommitTick`. `pin.pml` keeps its thirteen variants and adds fourteen. It was read, and not run.

## Not checked

- Load beyond some tens of queries and 600 events a second, or more than four live shards.
- The audit with three coordinators, and new seeds of the simulation. A backlog whose ids outgrow the memory, which 81d0cfbf makes likelier.
- Hedged reads and SlowDown on an S3. The cold run read from a folder.
- Druid's and PostgreSQL's protocols, signed tokens, joins, estimates, `allow_stale` and clocks that jump, beside a quorum or live shards. The audit has flags for those.
- A restore with a quorum or live shards, a change of the quorum's members among more than three coordinators, and going back to 0.4.1 before the finish.
- Kafka's own death or loss of records, and added partitions of a topic.
- That erased rows leave a holder's memory within ten minutes.
