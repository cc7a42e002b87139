# Fresh seeds

A seed replays only at its commit. `--scattered` visits all ranges of features, and such a seed takes about 1.6 s of CPU.

## The seeds that failed at 92073b48

Each was replayed there with a log of its requests.

| Seeds | Cause | Verdict |
|---|---|---|
| 337103, 337119, 337134, 1317173, 2317161 | A join lost a node, and read its rows again after its files had been deleted | [Fixed](bugs/sim_query_outlives_its_version.md) |
| 3337202 | The same, but it then waited for a server that was cut off from deep storage | Fixed with those |
| 3898005 | A query with 2 s needed 448 files, a third of them cold, and a server took 5.7 s to read those | [**Open**](#late-answers-and-events) |
| 416764 and 2648674, at c1fc292 | The leader was killed before a new table had read its topic's first records, so an answer said that it might lack events of any age | The checker's fault, since a topic can be older than its table |

## On the way to 0.4.1

| Commit | First seed, and count | Failed |
|---|---|--:|
| 0574506e | 10007: 7,219 of the first 7,300 | 16 |
| c64c1ed4, just before it was rebased | 20011: 1,415 | 10 |
| d1c59666 | 30013: 2,675 | 0 |
| c014e745 | 40009: over 2,000, and stopped before 3,000 | 3 |
| 61922091 | 60013: 2,040 | 3 |
| 03ea1ce8, just before it was rebased | 50000: 2,500 in a row, all with `dedupe` | 1 |

In 51828 a skip after a divergence read a record again, 35 s after its first reading, and stored its row again, as a skip may. Its stamp was a century ahead, so the model still had its id.
That is the gap of seed 7673611 below: the model cannot tell when a file of ids expires.

CI's seed 1950031 failed at c92b71b9, by a stored repeat. A skip read a wrong stamp again when the right ones had come within 1.1 s of it, so it counted as the highest, as the guide says and as in 0.4.0.
`check/stamps.rs` allows no wrong stamp that effect, and was left so. The seed passes from 0cbf0721 on, which changed its run, so that proves nothing. Other seeds can raise the same alarm.

These failed at 61922091:

- **1789323 had one row more than the model,** which was at fault. The row's id had last come 1,004 ms before, by the highest stamps, and `within` was 1 s.
  By a reading of the trace, the model let a late record widen a gap in which its id was not kept. It no longer does.
- **2159595 lacks a record, and is open.** It is [a divergence that passes for compaction](diverged-logs.md). The log lost its tail and reused its epoch while no coordinator ran, and the reader was then killed.
  Compaction left two of the 22 new records below the saved offset. Their stamps proved nothing, since a record that had been read there was stamped a century ahead. Only a hash of every record would tell.
- 308548 passes a query's deadline, and is open.

At c014e745, 5348304 and 3248613 passed a query's deadline, and in 9667208 most joins of a flood were late. None was traced. They pass after the fixes for cold reads and floods, which proves little.
The second and third builds had [excuses for lateness](#late-answers-and-events) that have since been taken out, so they count too few failures.

| Seeds | Failure | Verdict |
|---|---|---|
| 5070936, 7783640, 7786560 | A repeat counts twice after the log's disk has hung | [Fixed](bugs/sim_repeat_behind_hung_log_counts_twice.md) |
| 8157390 | A table stops reading for good | [Fixed](bugs/sim_rerouting_waits_for_ever.md) |
| 8399354, 7179755 | The cluster never settles | [Fixed](bugs/sim_summary_is_renewed_without_end.md) |
| 1238661 | A partial answer, since files had been deleted | [Fixed](bugs/sim_query_outlives_its_version.md) |
| 379742, 1488655, 1489166 | A repeat is stored. In each, quiet partitions' ids expired under a short window, which was then lengthened. The rows were not traced | The model's fault. It now forgets those ids, but only if the next record lies beyond the short window |
| 1119212, 3958008, 4449309, 5809165 | A query of 24 partitions' files passes its deadline while servers read for it | **Open** |
| 5688913 | A query of 24 partitions' cold rows passes its deadline, and no node has answered it | **Open.** It probably waited behind an equal query. Not traced further |
| 3709328, 8769746 | Events are late behind a backlog of over a minute. Every partition saves checkpoints throughout | **Open** |
| 1007139, 1747266, 8537421 | A join in a flood is late or refused | The new check's fault. The first check of floods allowed no late join without a fault, and no refusal beside three others |
| 9278497, 9278862, 9648889, 9649619 | Queries of a table with a key and 24 partitions are late. In 9649619, a server with 16 KB for fetching took the files of changes one by one | The new workload's fault. Those partitions now share the load of three |
| 7673611 | A stamp a few seconds ahead agreed with its reader's wrong clock, so later ids were kept from it on, until their file expired | The answer was right, and the model cannot tell when a file expires. Beside wrong clocks, wrong stamps are now a century ahead |
| 8167759 | Three events were dropped as repeats 15 s or more after their originals, with a window of 10 s | [Fixed](bugs/sim_rebuilt_ids_drop_true_events.md) |

## Late answers and events

K49 and K50 showed in 7 of the 7,219 seeds at 0574506e, all with 24 partitions. Those that were traced made steady progress, but too slowly. A query with 2 s read hundreds of small
files, or an ingester needed more than 15 s for a backlog of minutes.

CI's own seeds 8017, 849901 and 849997 missed such deadlines for a while, and were marked as expected to. [Cold reads were then mended](bugs/sim_cold_reads_of_many_files_miss_deadlines.md),
and the marks are gone. Late events were not worked on. At fa8b2660, seed 908009 missed such a deadline again: a partitioned query read 540 cold files twice, on servers with 16 KB for reading through.
The files had piled up because the pressure on deep storage fell by one step in 3 s, so only one job ran at a time for 12 s after the faults. After two such steps it now falls each second.
The seed now passes, but in another run, which proves little. `store_pressure.rs` has a test of the time. A cold read of so many files is still as slow.

Two excuses were tried: for a deadline if servers had read for three quarters of the query's time, and for a backlog that shrank five times as fast as it had grown.
A second reader found that both loosen the former limits, so they were taken out.

Analysts wait for their answers in two seeds of five. Nothing is a flood there, so those keep the former check.

## The checkers' gaps

- **Stale answers** are held against the time at which each version was first witnessed, acknowledged or answered from.
- **Repeats.** The model still follows Baton's rule for a partition's time, since it must know each row's fate. `check/stamps.rs` holds each such decision against the guide, and knows which stamps are wrong.
  One record in 30 to 120 is stamped ahead, by 5 s to a century, whether it has rows or not. Their ids are never repeated.
- **Tables with a key** get all faults of the log, and the queries and checkers of all other runs.
- Topics are compacted, files of ids are damaged, and every broker reads margins. Seed 53260 once met [a divergence that passes for compaction](diverged-logs.md), and failed: the epoch was used twice, and the new log had a gap at the last saved offset.

## On the way to 0.4.0

27,475 seeds ran on three builds, and **126 failed.** The verdicts are those of that time.

| Failure | c1fc292: 22,700 seeds | b460ce1 and e6552d8: 4,775 | Verdict |
|---|--:|--:|---|
| An event is lost after a divergence of Kafka | 5 | 0 | [Fixed](diverged-logs.md), unless the topic is compacted |
| An event becomes visible too late | 27 | 8 | Open. These have 24 partitions, and the five that were read have ingesters of 20 to 130 KB |
| An answer is late, old or partial without an excuse | 19 | 2 | Open. 3898590 is one |
| A false alarm of staleness | 2 | 0 | Open: 416764, 2648674 |
| Deep storage keeps garbage | 1 | 0 | Open: in 2499383 a summary is renewed again and again |
| An answer is one version behind the witnessed one | 1 | 0 | [The checker's fault](#seed-633500) |
| Promise 6, after its check was made stricter | 0 | 61 | Those that were read were the checker's fault: it bound stale answers by a head that only a newcomer had seen |

Two of CI's own seeds then failed, and each led to a change:

- **800025** asked a broker 54 ms before it had joined, and got the stale answer that it allowed. A broker now gives none in its first second.
- **In 3858013** 24 partitions worked off a backlog in checkpoints of 1 to 100 events, each sealed at once, as under full memory. Such a partition now reads at least 64 KiB in its turn.
  That changes the run, so the seed's passing proves little. Whether late events have become rarer was not measured.

The test of a deadly scan now waits until the tail has a row, since one seed's first checkpoint had none. Its seeds and its assertion are the same, and a second reader confirmed that.

## Seed 633500

A query that was asked at 33.773 s got version 107, and the checker demanded 108. A replay that logged each replica's version showed that no node had 108
before 33.830 s. The leader that wrote it learned the outcome at 33.885 s, so no client could have been told of it.

At 33.761 s the deposed leader had read position 106 back, to learn whether its own commit had gone in. The reply also held 107 and 108. A writer that finds its
own commit ignores the rest, but the checker counted all that a reply held as witnessed. For that one read it now counts only the writer's commit.
The replay then passes, with the same log line for line. Answers are still held against every earlier answer and acknowledgement.

The replica could have applied the later commits instead. That would change a role only to suit a checker, so it was not tried.

## Seed 9317217

At c419e789 a table with a key seemed to lose rows. Commit 349 had a tick that made an expiry final after 13.6 s, of the 10 that are needed, and then an update that took the retention out.
So the rows were rightly gone, but no version showed the horizon that the model went by. The model now also looks before each update within a commit, and the replay passes with the same log.

A second reader found that this alone would have excused an expiry that became final too early in such a commit. That horizon is now held against the undo period too.
