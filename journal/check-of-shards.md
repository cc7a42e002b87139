# An independent check of shards

Live shards came to serve by default and to seal the tails, tenants' files came to be cut and pruned by shard, and `baton catalog recover` came to replace a lost etcd. All that followed 440f6bb6.
A model that wrote none of it listed the promises, recorded clients under faults, and judged the record. It also read the changed tests, and [its verdicts](loosened-checks.md#a-second-reading-of-the-changes-since-440f6bb6) are with the others.

## What was found

| Finding | Script | State |
|---|---|---|
| If the etcd that was taken for lost answered again just after `baton catalog recover`, the running nodes confirmed deletions for about a second more. The recovered catalog lacked them, in five of six tries | `durable_former_etcd_confirms_after_recovery` | [Fixed](disasters.md) by d41e5958. The checker read that fix, and did not run it |
| `cells_agree_with_the_reference` had lost its row filters and its lists of tenants | | Restored by af9ffb80 |
| `promise_live_path.py --storms` hung if it ended a drain while another fault held etcd down | | Mended in the script |

No wrong answer was found. As in [the last check](check-of-the-live-path.md), the one loss came from asking what the code assumes, and not from random faults.

That fix left two gaps, which [a fence](disasters.md#a-lost-etcd) has closed since.

## How to reach shards on one machine

`promise_live_path.py --shards` runs eight servers with `--live-shard-rate 100`, `--live-retention 40s` and `--file-rows 40000`. The table then has four live shards, which seal every 4 s, and its files are cut into four.
Such a run cannot pass unless the metrics show seals by shard and finished jobs of the kind `divide`. Its faults now include the loss of all of etcd's disks, after which it follows the manual.
The workload and the judge are those of the last check.

That workload never changes the table. So `promise_files_by_shard_through_changes.py` makes 17 kinds of change, and compares 17 ways of naming tenants with a model after each. It goes on only when shards have sealed
again, and when `EXPLAIN ANALYZE` shows that a tenant reads under half of the files. Neither script is in CI.

## The promises

| Promise | Where | How it was checked | Verdict |
|---|---|---|---|
| Every saved event counts once, also across a seal by shard or a fallback on ingesters | README 1 and 3 | Each answer against the model, with late events and repeats | Held |
| A change hides exactly what had been saved | README 2 | Deletions, replacements and rollbacks, also with a replacement that stays open while shards seal | Held |
| Answers are fresh or say so, never go backwards, and are complete, partial or an error | README 3, 5 and 6 | The record, also across a recovery of etcd | Held |
| Queries outlive the faults that the manual names | README 4, failures.md | 45,687 queries during such faults | Held |
| Each record is stored or counted | README 7 | The status at the end of each run | Held |
| A row filter and a revocation hold | SECURITY.md | Each tenant's answer, by the grant of its version | Held |
| A plan that leaves out other shards' files has all rows of its tenants | shards.md | Longs, strings, nulls, lists, casts and subqueries. The tenant column was renamed, swapped, replaced, widened, dropped and added, and the shards were doubled and halved | Held |
| The cache never changes an answer | caching.md | Sliding windows against `cache: false` | Held |
| Erased values leave the files, and rows leave holders' memory | erasure.md, live-shards.md | A search of all folders found the value only in the log. A quiet table's `baton_server_live_bytes` fell to 0 | Held |
| A lost etcd undoes no confirmed change | catalog.md | Five losses under load, and an etcd that comes back | Held for a loss. Broken for a return, then fixed |
| 0.4.1 upgrades node by node while it ingests and answers | upgrading.md | Run 4, in which shards began after the finish | Held |

## The runs

All shared 32 cores with builds or with CI, at load averages of 50 to 190. Runs 1 to 4 had 73e0d9f2, and run 7 had 520e5873, both fully optimised. Runs 5 and 6 had developers' builds of states between those two.

| Run | Flags of `promise_live_path.py` | Faults | Answers judged | Seals by shard, and left to ingesters | Outcome |
|---|---|---|---|---|---|
| 1 | `--shards --seed 11 --seconds 420`, before the loss of etcd was among the faults | 50 | 8,544 | 69, 18 | Passed |
| 2 | `--shards --seed 12 --seconds 100 --viewers 12`, with only losses of etcd and kills of the leader | 6 | 1,199 | 7, 8 | Passed |
| 3 | `--seed 4 --seconds 540 --viewers 32`, with the default number of shards | 55 | 12,852 | None, with one shard | Passed. This seed had failed in the last check, on a starved machine |
| 4 | `--shards --text-tenants --seed 13 --seconds 200 --viewers 16 --upgrade-from` 0.4.1 | 23, and 18 upgrades of a node | 4,216 | 32, 9 | Passed |
| 5 | `--shards --storms --seed 14 --seconds 240 --viewers 16 --set live-memory=2MiB`, without losses of etcd | 1 storm | Not judged | | **Stopped,** when the script hung |
| 6 | As run 5, with the mended script, 300 s and all faults | 86 | 4,111 | 31, 26 | Passed. No holder evicted rows |
| 7 | As run 1, with all faults, on four cores beside CI | 61 | 8,696 | 74, 18 | Passed |

The other checks ran once each, and only the first is kept as a script.

| Check | What ran | Outcome |
|---|---|---|
| `promise_files_by_shard_through_changes` | 15 changes at 73e0d9f2, and all 17 on a later build | 2,380 and 2,808 right answers |
| Rolled-up and cold days in shards | A tenant was deleted, another was forgotten, a day was replaced, and late rows were loaded | All answers right |
| Upkeep comes to rest | Nine tables over 75 days, with copies, a key, one giant tenant, nearly all nulls, `rewrite` or `keep`. They got late rows, deletions, another tenant column and more shards | Settled within 18 s each time, with right answers |
| Sliding windows | 1,230 refreshes with 14 lists of aggregates, also backwards, among late events, deletions and loads | Equal to the uncached answers. Under a row filter, sums of doubles had the same digits |
| Values through a seal by shard | Most types, the years 1 and 9999, and strings of 400 kB, against a table without shards | Equal. Servers with `--memory 512MiB` peaked at 315 MiB |
| The new rewrites of SQL | 2,076 queries on 73e0d9f2 and on 0.4.1: deep brackets, long chains, late pages, scalar subqueries, and top series with "Others" | The same rows, or in 266 cases the same status of error |
| A backlog in Kafka | 400,000 records with repeats at all distances and sparse columns, in checkpoints of 256 KiB | Right rows and counts. **The kills of ingesters came only after it had been read** |

## Not checked

- More than 600 events and some tens of queries a second, more than four live shards, or more than eight shards of files. So the rules for overload were present, and seldom at work.
- Holders that evict rows while they seal, and an ingester that dies while it overlaps three checkpoints.
- Estimates from the digest, a restore from a backup with shards, and going back to 0.4.1 before the finish.
- S3, zones, and the repair of a lost part of deep storage.
- Why 17 jobs on summaries failed in run 7. Servers were killed and damaged meanwhile, and no answer was wrong.
- Why, once in five tries, a coordinator was still running some seconds after a recovery had taken its deep storage over. It confirmed nothing.
