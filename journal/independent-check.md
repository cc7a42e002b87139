# The independent check on real processes

`scripts/check` was written by somebody who had read the brief and the documents, and none of Baton's code or journal.
[check/PROMISES.md](../check/PROMISES.md) lists the promises, how each is checked, and those that are not.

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

Round 3 had the fixes for findings 1 and 2. No event was lost or counted twice, no answer went backwards, and every partial
answer was exact. Every error, partial answer and missing reply came under overlapping faults, with a whole role (or the S3 that held the catalog) down, on
the broker that was hit, or (one error and one partial a run) after the planted deletion of files. While healthy, events
were visible within 1.2 s.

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
   No run above had the fix.

## The checker's own mistakes

- A paused node ended with SIGHUP, which was reported as a crash. The shell that had started the run had ended, and the
  kernel hangs up an orphaned process group that has a stopped member. Nodes now get their own sessions; the check is unchanged.
- The planted mix of versions was caught, but by `once` where the self-test expected `version`. It now accepts either, and a
  second plant, a lost replacement, must be caught by `version`.
- Some one-way cuts were between roles that never call each other. They now follow the list in docs/operating.md.
- The planted deletion of files raced with garbage collection, and ended run 910839 after its last answers.
