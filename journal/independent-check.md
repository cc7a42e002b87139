# The independent check on real processes

`scripts/check` was written from the project's requirements and documents, without reading Baton's code or journal.
It has since [become the drills of the audit](one-audit.md). To repeat the runs below, check out a912676, which still has it.

## Choices

- **An exact model, not bounds.** An answer states its version and offsets, so there is one right answer, and a random
  40-bit weight in each row makes a count and a sum as good as the set of rows. Bounds ("between what was acknowledged and
  what was sent") would have missed finding 3.
- **Fences are inferred from answers**, not read from `sys.masks`: the system is not asked to vouch for itself.
- **Cuts by nftables on loopback**, with a group id for each process to tell callers apart. A proxy at `--advertise` cannot
  tell who calls, so it cannot cut one pair in one direction.

## What was run

On one machine of 32 cores with a load average of 50 to 200 from other work, and data on tmpfs. So the waits are upper
bounds, and nothing here tests fsync. A run is `scripts/check --faults N --seed S --log L --catalog C --deep D`. The deck
grew between the rounds, so the seeds of the first two do not draw the same faults today.

| Round | Seed | Log, catalog, deep storage | Faults | Events | Complete | Partial | Errors | No reply | Longest wait after a kill or pause | Found |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 658209 | built-in, files, dir | 50 | 104,540 | 7,375 | 188 | 272 | 370 | 2.0 s | |
| 1 | 859272 | built-in, etcd, dir | 50 | 97,486 | 6,816 | 142 | 176 | 154 | 2.5 s | |
| 1 | 104836 | Kafka, files, S3 | 50 | 115,736 | 6,903 | 190 | 280 | 271 | 4.1 s | |
| 1 | 639983 | Kafka, etcd, S3 | 55 | 127,838 | 8,617 | 102 | 111 | 308 | 2.6 s | 2 |
| 2 | 261447 | built-in, files, dir; `--pace 4` | 60 | 641,563 | 39,004 | 3,644 | 4,417 | 1,797 | 2.1 s | 1 |
| 2 | 687431 | built-in, etcd, dir; `--pace 2 --only ambush` | 30 | 95,624 | 6,257 | 1 | 1 | 3,367 | | |
| 2 | 910839 | Kafka, etcd, S3 | 65 | 199,053 | 11,403 | 924 | 1,086 | 328 | 2.5 s | 1 |
| 3 | 676750 | built-in, files, dir | 56 | 156,176 | 10,056 | 465 | 553 | 776 | 2.0 s | |
| 3 | 161973 | built-in, etcd, dir | 60 | 147,959 | 9,958 | 380 | 451 | 663 | 3.5 s | 3 |
| 3 | 33695 | Kafka, files, S3 | 56 | 166,764 | 9,963 | 471 | 594 | 407 | 4.1 s | 3 |
| 3 | 228793 | Kafka, etcd, S3 | 68 | 198,192 | 13,147 | 363 | 521 | 399 | 2.6 s | 3 |
| 3 | 679849 | built-in, files, dir; `--only lose_ack` | 14 | 37,838 | 2,656 | 1 | 1 | 0 | | 3 |
| 4 | 851903 | built-in, files, dir | 50 | 149,913 | 9,954 | 396 | 509 | 411 | 3.3 s | 4 |
| 4 | 624359 | built-in, etcd, dir | 50 | 135,397 | 8,558 | 432 | 604 | 179 | 2.3 s | |
| 4 | 840266 | Kafka, files, S3 | 50 | 116,238 | 5,799 | 197 | 293 | 362 | 2.7 s | |
| 4 | 83992 | Kafka, etcd, S3 | 50 | 150,913 | 9,220 | 447 | 563 | 384 | 2.0 s | |
| 4 | 679849 | built-in, files, dir; `--only lose_ack` | 14 | 36,735 | 2,561 | 1 | 1 | 0 | | |
| 5 | 568503 | built-in, files, dir | 50 | 142,277 | 9,160 | 504 | 648 | 385 | 2.0 s | |
| 5 | 482465 | built-in, etcd, dir | 50 | 137,722 | 7,930 | 888 | 1,184 | 214 | 2.0 s | 5 |
| 5 | 931152 | Kafka, files, S3 | 50 | 153,351 | 8,109 | 283 | 349 | 647 | 2.5 s | |
| 5 | 713313 | Kafka, etcd, S3 | 50 | 138,973 | 10,002 | 65 | 83 | 167 | 2.6 s | |
| 5 | 851903 | built-in, files, dir | 50 | 157,061 | 9,599 | 693 | 824 | 453 | 2.5 s | |
| 5 | 679849 | built-in, files, dir; `--only lose_ack` | 14 | 34,031 | 2,393 | 1 | 1 | 0 | | |
| 5 | 960642 | built-in, files, dir; `--only damage_catalog` | 40 | 68,109 | 4,339 | 1 | 1 | 620 | | |
| 6 | 639437 | built-in, files, dir | 45 | 118,200 | 8,107 | 334 | 432 | 450 | 2.1 s | |
| 6 | 765206 | built-in, etcd, dir | 45 | 108,030 | 8,091 | 7 | 9 | 379 | 2.4 s | |
| 6 | 947911 | Kafka, files, S3 | 40 | 127,273 | 8,089 | 94 | 113 | 51 | 3.6 s | |
| 6 | 215411 | Kafka, etcd, S3 | 40 | 126,804 | 7,123 | 670 | 804 | 245 | 2.1 s | |
| 6 | 482465 | built-in, etcd, dir | 50 | 108,006 | 7,686 | 117 | 152 | 152 | 2.2 s | |
| 6 | 923999 | built-in, files, dir; `--only damage_tail` | 6 | 85,925 | 643 | 2,245 | 2,833 | 0 | | 5 |
| 6 | 334373 | built-in, etcd, dir; `--only damage_tail` | 6 | 64,503 | 493 | 1,809 | 2,197 | 0 | | |
| 7 | 414332 | built-in, files, dir | 25 | 70,099 | 4,454 | 340 | 480 | 119 | 1.1 s | |
| 7 | 347787 | built-in, etcd, dir | 25 | 54,370 | 4,514 | 9 | 9 | 194 | 2.0 s | |
| 7 | 127561 | Kafka, files, S3 | 22 | 79,134 | 4,519 | 7 | 18 | 7 | 1.6 s | |
| 7 | 941360 | Kafka, etcd, S3 | 22 | 59,261 | 4,262 | 19 | 24 | 333 | 2.0 s | |
| 7 | 923999 | built-in, files, dir; `--only damage_tail` | 6 | 86,259 | 691 | 2,296 | 2,852 | 0 | | 5 |

Round 3 had the fixes for findings 1 and 2. In rounds 1 to 3 no event was lost or counted twice, no answer went backwards, and
every partial answer was exact. Every error, partial answer and missing reply came under overlapping faults, with a whole role (or the S3 that held the catalog) down, on
the broker that was hit, or (one error and one partial a run) after the planted deletion of files. While healthy, events
were visible within 1.2 s.

From round 4 on, the runs were made by a reviewer who had written neither Baton nor the checker. Round 4 tested 2405eab
with the changes of b10dbbe, 8add1f3 and b88715d (the fix for finding 3). One run failed `forwards`: finding 4. All else held as
before, and healthy events were visible within 1.4 s. Beside its four mixed runs, a one-off client read `/offsets` from one broker and then
queried one drawn afresh: in 3,258 such pairs no answer stopped short of `saved`.

Round 5 tested 362b01f (with the fix for finding 4), round 6 07d01ec and round 7 8a654d2 (the two fixes under finding 5). No answer in them
was wrong or went backwards, and healthy events were visible within 2.1 s. The four mixed runs of round 7 passed, but they are half as long
as the others. **The last round is not all green: 923999 fails `repair`**, as finding 5 explains. All three runs of `--only damage_tail` also
fail `coverage`, as they must: the servers are down nearly throughout, so under half of the answers are complete, and the plants are skipped.

## Findings

1. **A damaged seal was not repaired until a server tried to load it.** With all servers down, 2 or 3 of 8 damaged files of
   tails were still damaged after 60 s, although ingesters had them and `--tail-scrub-interval` was 1 s. No wrong answer.
   Fixed: the fault `damage_tail` failed three times of three before, and passed four of four after.
2. **Cutting off a running server's file could end it with SIGBUS.** No query failed. The documents admitted it; the check was
   kept strict and the server was fixed. It had happened only once in eight tries, so passing since proves little.
3. **A repeated change was acknowledged with a later version than the one that made it.** When a coordinator died or its
   reply was lost, a rollback or deletion took effect once, but its reply named a version up to 81 commits later. So answers
   showed a change that, by their `as_of.version`, they could not have. It takes such a fault in the milliseconds of a change:
   4 cases in round 3's 240 faults, and none in the 360 before. The fault `lose_acknowledgement` now provokes it within a
   minute. Judged again with only those versions taken as unknown, all four records are exact.
   Fixed in b88715d. Run side by side with round 4, seed 679849 failed again on a binary from before the fix (176 answers), and
   passed with it, where three deletions and rollbacks outlasted a cut.
4. **When the newest commit's `N.commit` file was deleted, a broker that had not read it answered from version N - 1.**
   `N.claim` was intact, and docs/guides/catalog.md says that either may be deleted without harm. In run 851903 `damage_catalog` deleted
   that of version 345 and killed the leader. One broker gave 15 complete answers at 344 after the others had answered at 345, for
   1.6 s, until there was a commit 346. There the two versions had the same rows, but they need not. To repeat it: pause a broker, delete rows
   through another, kill the coordinators, remove the highest `sequence/commits/N.commit`, wake the broker and ask it. It counts
   the deleted rows, with the catalog in a directory or in S3. Removing `N.claim` instead, or nothing, gives the right answer.
   Fixed in 20d3dde. On 362b01f those steps give the right answer in both stores, and seed 851903 and 40 faults of `damage_catalog` pass.
5. **`damage_tail` left one file damaged for over 60 s**, once in each of rounds 5, 6 and 7. No answer was wrong. A separate experiment (one
   partition, 1 s chunks, no servers, no loads, each new file damaged after 3 s) showed two faults of Baton's, and the last run one of the checker's:
   - The scrub fell behind a growing tail: most seals were restored only after 47 to 64 s. Since 07d01ec it takes 1 to 3 s.
   - A bit flipped in the padding, which no checksum covers, was never restored (2 of 15 seals). Since 8a654d2, 32 of 32 are restored.
   - The fault took every new file for a tail's, but a load can upload one in the same seconds, and of that no good copy exists.
     In round 7 the coordinator's log names the file as a load's ("a load is held up"), and that load hung until its client gave up after 90 s.
     The race is rare: 12 more faults with that seed did not meet it. A copy of the fault that picked *only* a load's file failed `repair` at its first try,
     and the load was not committed. The fault now picks its eight files among those that have a column of offsets; nothing else about it has changed.

   Which of the three caused the failures of rounds 5 and 6 is not known: their files had been collected before they could be examined.
6. **Wording only, and since fixed: `baton load` printed both "the change may yet take effect" and "nothing was loaded".** Seen in round 6's 923999, after
   a load had waited 69 s for servers. It ended with status 1 and nothing had been loaded, so no check failed.

## The checker's own mistakes

- A paused node ended with SIGHUP, which was reported as a crash. The shell that had started the run had ended, and the
  kernel hangs up an orphaned process group that has a stopped member. Nodes now get their own sessions; the check is unchanged.
- The planted mix of versions was caught, but by `once` where the self-test expected `version`. It now accepts either, and a
  second plant, a lost replacement, must be caught by `version`.
- Some one-way cuts were between roles that never call each other. They now follow the list in docs/guides/operating.md.
- The planted deletion of files raced with garbage collection, and ended run 910839 after its last answers.

### Three of those changes, reviewed

By that reviewer. The first two were made before the checker's first commit, so their old forms are known only from the list above.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The mix of versions may be caught by `once` or `version` | Yes. A wrong answer is filed under `version` only if a loaded row differs. In round 4's five records the mix went to `once` in the three where only streamed rows were hidden, and to `version` in the other two | Yes. Either fails a run, and the judge is unchanged. The lost replacement went to `version` in all five. The same answer, unfalsified, fails neither, so the plants are not caught for another reason |
| Nodes have their own sessions | Yes. With `sleep` in place of a node, a paused process ends with SIGHUP when the starting shell ends, and does not in its own session | Yes. An end by SIGHUP, SIGBUS or SIGABRT is still reported |
| The planted deletion tolerates a file that has gone (821e002) | Yes. Garbage may go at any time, and the checker itself ended on it | Yes in its verdict: if no needed file goes, the plant is not caught and the run fails, and a silent loss fails `once`. The commit also stopped adding the three largest files, which only makes such a false alarm likelier. In round 4, 20 to 66 intervals went missing |

## The features together

Each feature of 0.4.0 had a check of its own, at a rate too low for mirrors. The audit's `--together` runs them on one cluster.
It too was written from the documents alone. Kafka takes 1,500 events and 150 changes of keys a second, 100 tenants with signed tokens
refresh joined panels, and views, statements, large joins, cursors, loads, deletions, roll-ups and tuning run beside them.

### Choices

- **DuckDB holds every row that was sent,** with the offsets and changes between which it shows. So a question is asked of the model in nearly the same SQL.
  Repeats are judged by the producer's own timestamps, which leaves no margin.
- **A tenant is told no offsets.** The portal's data describe themselves, which allows only counts and sums. Here admins poll each broker for the
  offsets of each version. Where none was seen, the runs below tried the neighbours' offsets, and an answer that fitted none was *undecided*.
  A busy machine gave too many of those, and trying every offset between the neighbours would take millions of states for a large tenant.
  So the audit now copies the catalog's commits, and finds in them the checkpoints that lead from one admin's offsets to the next.
  Every answer is now right or wrong, and a gap that no checkpoints explain fails the run. The price is that the audit knows how a checkpoint's first four numbers are stored.
- **Plants are flaws in the model's SQL,** such as a repeat that counts. An answer that comes of one replaces a right one. Each run must find all seven.
- The new features need a finished upgrade, so with `--upgrade-from` they start after the finish, and only the audit's ordinary load runs beside old nodes.

### The runs

They are `together-services` and `together-upgrade` of `scripts/check-promises`, on a machine with a load average of up to 150. Each ran once.
*Other answers* are those of the audit's ordinary tables in the same run, and all were right.

| Commit | Seed | Cluster | Faults | Right | Wrong | Undecided | Failed by a fault | Other answers |
|---|---|---|---|---|---|---|---|---|
| c1fc2928 | 50101 | S3, etcd | 64 | 23,637 | **1** | 0 | 472 | 2,533 |
| c1fc2928 | 50102 | Upgraded from 0cc2578 | 115 | 26,768 | 0 | 0 | 399 | 4,608 |
| b460ce14 | 50103 | S3, etcd, 3 brokers, 4 servers | 50 | 27,946 | 0 | 0 | 153 | 2,984 |
| e6552d86 | 50333 | Upgraded from 0cc2578 | 104 | 20,981 | 0 | 1 | 664 | 5,011 |
| The last build | 50104 | Upgraded from 0cc2578, S3, etcd | 101 | 27,126 | 0 | 5 | 93 | 4,963 |

The last five undecided answers were asked within one second, at versions whose offsets no admin saw. Three have counts between their neighbours. The other two depend on keys that change, so they have no such bounds.

At c1fc2928, `scripts/check-promises 50200` also passed `portal-etcd`, `faults-etcd`, `life-1`, `topics`, `freshness`, `second-reading`, and all of `direct`, `stalls` and `clauses`.
At e6552d86, the seed 50300 passed `large-joins` and `joins`, and **failed `audit-ageing`** (see below).

At c1fc2928 and on the last build, the data that a3c578e and 665e1bf wrote opened whole, and all 16 steps of 0cc2578's tutorial passed.

### Findings

1. **Exports, cursors and `CREATE TABLE ... AS` repeated rows.** One cursor of seed 50101 gave 120,249 rows of 114,025 while two servers were down. Killing
   servers under cursors showed it in 14 of 153. The first guess, a retry that sends a piece again, was wrong: the repeats were the same blocks of 8,192 rows each time.
   They came from files that were read from deep storage, so a cold table showed it without any fault or setting. 0cc2578 did not have it. Of 15 forms of export, only
   plain rows did. Fixed in 9b626dd5, after which 210 of 210 whole cursors were right. Three other runs passed with the bug there: a run has only about 20 cursors.
2. **Not fixed: two conversions by `AT TIME ZONE` differ from PostgreSQL 15 without an error.** In the zone of Berlin, `__time AT TIME ZONE 'Asia/Tokyo' >= '2026-03-29 02:30'`
   leaves out an hour's rows, since Berlin skips that time. And `(day + INTERVAL '9 hours') AT TIME ZONE 'Asia/Tokyo'` converts the other way.
3. **Not fixed: `baton load --replace all` with a file of no bytes empties the table,** and succeeds. An Iceberg table without rows is refused instead.
4. **Not fixed: inference makes a `double` of a `decimal(20, 2)`,** which rounds 12345678901234567.89.

About 200 other statements on keys, views, first rows, series and funnels, six Iceberg tables and 73 untidy forms of a CSV file showed no other wrong answer, but for
two small differences from PostgreSQL where the clocks change: a daily series returns to 02:30 after the day that skips it, and `'1.5 weeks'` can be an hour off.

### The checker's own mistakes

- The first verdict on seed 50101 had 1,176 further wrong answers. The model let the first replacement hide late events that came after it. The same record was judged again.
- **Not mended: the `ledger` of `--retention` is out of date,** which is why `audit-ageing` failed. It expects epoch seconds to count as too old. They are now rejected, as the changelog says, and
  all 390 were counted so. Its later steps did not run. The run's 11,513 answers under 106 faults were right.
- `promise_direct.py changes` stopped at a load that now needs `--holds`. It now also requires that refusal. Nobody else has read that change.

## Panels that compare periods

No check under faults had asked such a panel before f43f4c11 [cached each period](periods.md). Now `--together` asks seven kinds, and has an eighth plant.
`promise_periods.py` aims small changes at the edges of 120 drawn panels, on five kinds of table, while row filters change. DuckDB judges both.

**At f43f4c11, 17 runs of `scripts/check-promises` made 664 faults, and no answer was found wrong. Three runs failed.** Each ran once, up to five at a time on eight
cores. The machine's load average was 50 to 258, so the audit's time limits were not checked. *Answers* include those of the audit's ordinary tables.

| Run | Seed | Faults | Answers | Outcome |
|---|---|---|---|---|
| `together-services` | 620032 | 53 | 6,388 | **Failed:** 87 more were undecided, where 11 may be |
| `together-services` | 621032, 622032 | 110 | 20,614 | Passed, with 19 undecided. In the second, 4,782 queries got an error that a fault allows, which was not traced |
| `periods` | 620034, 621034 | 138 | 64,490 | Passed. 38,493 were under a row filter |
| `audit-ageing` | 620002 | 105 | 12,672 | **Failed** on the outdated `ledger`, as above |
| `life-1` | 620010 | | | **Failed:** upkeep did not settle in 160 s, at a load of 50 to 90 |
| `audit-services`, `portal-etcd`, `faults-etcd`, three `stalls`, `large-joins` | From 620000 | 258 | 27,671 | Passed |
| `freshness`, `joins`, `simulation` | From 620000 | | | Passed |

- **The undecided run** met the highest load, and the offsets of 637 of its 2,282 answers were not known. The 23 undecided ones whose values can only grow with the
  offsets lie between their neighbours. The other 64 were not examined.
- **`life-1` failed again with that seed, and so did c419e789,** which lacks the new caching. Each time, a partition of a table with `dedupe` had saved records that it did not seal.
  The likely cause: at c419e789, a partition whose only new record is a dropped repeat stayed unsealed for 15 s with `--seal-lag 1s`, until its next row came. Counts were right.
- Of 3,170 plans that `periods` asked for, 803 showed periods, 42 a margin that was read ahead, and only 14 a summary. Tenants' plans in `together` showed no line of the cache.
  The 430 refusals as `rows_gone` are allowed, and are not held against the kept summaries.
- c419e789 passed the new `together` with seed 610901 (45 faults, 26,097 answers, 2 undecided), and `periods` with 610902 and 610903 (27 faults, 18,885 answers).
- No upgrade was checked.

At e75e4bbf, with the later fixes of local times and long numbers, all 11 runs of `scripts/check-promises --short 640000` held. They ran once, on an otherwise idle machine.
