# An independent check of corrections, sketches, usage and the shared partials

After 9275d310 came `REPLACE`, `DELETE`, materialized views, Druid's sketches, `keep.grain` and `sys.usage`. Servers began to keep the partials of files and live runs, followers stopped holding the tails that shards seal,
large group-bys went by fingerprints, and estimates got exact extremes. A model that wrote none of that listed the promises, recorded clients under faults, and judged the record.
It did write [the fence of a recovery](disasters.md#a-lost-etcd), so its check of that is not independent.

## What was found

No loss and no wrong answer was found.

| Finding | State |
|---|---|
| With `keep.grain`, `MIN(__time)` over a rolled-up day gave an internal error, and `timeBoundary` gave `rows_gone` | Fixed by 29a68d3f and 323cc415, and checked again at fa8b2660 |
| An array of sketches was counted by its texts, without a word | Refused since then |
| With etcd, an export failed while deep storage was away. The checker's own fence had caused that | Fixed by 8cd48fba, with a test. It showed only in a comparison with the former build, made for another question |
| `DELETE` took no alias, and its refusals named a bracket that the user had not written | Fixed by 8ee264f8 |
| While deep storage hangs, a query of `sys.usage` times out with advice to narrow it | Open, as `usage_timeout_does_not_name_deep_storage` |
| `check-promises 710000 audit-services` fails `own-storage`. A stranger's servers and ingesters read no etcd, so they ask through deep storage who vouches for the cluster, and answer each other | Left, and outside CI. They write only those empty files. The code dates from 0.4.1, but the run was not repeated there |

## The promises

| Promise | Where | How it was checked | Verdict |
|---|---|---|---|
| Every saved event counts once. Answers are fresh or say so, never go backwards, and outlive the faults that the manual names | README 1 to 7 | The record of `promise_live_path.py`, now also with `MIN`, `MAX` and SIGTERM | Held |
| A row filter and a revocation hold, also with shared partials | SECURITY.md | Each tenant's answer, by the grant of its version | Held |
| `REPLACE` hides only what its query read, and `DELETE` what had been saved. With a key, each happens once | V6, V7 | A `REPLACE` copies its span into rows that look loaded, so an event that is lost or doubled shows | Held |
| A view equals its query at the version that it names, and says when it is stale | V8, V9 | Each second under faults, with that version in the same query. Against DuckDB, 12 shapes through 8 kinds of change, and 140 random joins by ranges of time | Held |
| Rollbacks, expiry, keys and roll-ups reach a view. One that cannot be kept is refused | materialized-views.md | Once each, against its own query | Held |
| An erasure is done only when it has reached the views | V10 | A search of all folders, with a view above a view | Held |
| Statements and system tables obey rights, and a new user inherits no usage | statements.md, usage.md | 18 tries by users without the right | Held |
| No cache and no fingerprint changes an answer | caching.md, sql.md | 70 recurring queries against DuckDB after each change, with extreme longs, near-unique strings and a dropped column's name used again | Held |
| `MIN` and `MAX` beside an estimate are exact, and bounds hold 95% of the time | estimates.md | 30 million rows with outliers that were streamed and deleted. 99 of 150 answers were estimates, and 95 of 3,514 counts lay beyond their bounds, some of which were exact | Held |
| A sketch keeps its type through SQL, or the query is refused | sketches.md | 35 forms with unions, joins, windows, subqueries and views, on few values | Held, but for arrays |
| At a grain, any window is answered and says so, with and without the cache | roll-up.md | Five windows before and after a roll-up, and a late event | Held, but for `MIN(__time)` |
| `sys.usage` is exact but for a killed broker's last minute | usage.md | Five routes, a paused bucket and a SIGTERM. Under faults, between what was answered by brokers that lived on and what was sent | Held |
| Without deep storage, saved events are answered | failures.md | A paused bucket and then a dead leader of a partition, while shards sealed, with and without a deletion | Held |
| 0.4.1 upgrades node by node while it ingests and answers | upgrading.md | Runs 3 and 7 | Held for scans. They have no joins in stages, and so missed what c93cfae9 fixed |

## The runs

All shared 32 cores with builds or with CI, at load averages of 50 to 100. Each had `--shards --viewers 10`. `--set file-cache-rows=1` makes servers keep the partials of small files too.

| Run | Build | Further flags of `promise_live_path.py` | Records | Faults | Answers judged | Outcome |
|---|---|---|---|---|---|---|
| 1 | A developer's, near 6e7748b2 | `--statements --seed 21 --seconds 200 --rate 2000` | 322,000 | 30 | 2,763 | All answers right. **The script then failed,** since that build had no `sys.usage` |
| 2 | Near fe0192b3, optimised | `--statements --seed 22 --seconds 180 --rate 12000 --set file-cache-rows=1 --set live-shard-rate=3000` | 1.3 million. The producer reached half its rate, and was made faster | 28 | 2,638 | Passed |
| 3 | The same | `--text-tenants --seed 23 --seconds 90 --rate 10000 --upgrade-from` 0.4.1 | 1.6 million | 17, and 18 upgrades of a node | 1,729 | Passed |
| 4 | The same | `--statements --storms --seed 24 --seconds 150 --rate 20000 --set file-cache-rows=1 --set live-shard-rate=5000` | 3.3 million | 39 | 1,715 | Passed |
| 5 | fa8b2660, optimised, on four cores beside CI | `--statements --seed 25 --seconds 330 --rate 6000 --set file-cache-rows=1 --set live-shard-rate=1500` | 2.1 million | 50 | 2,843 | Passed |
| 6 | The same | `--statements --seed 26 --seconds 150 --viewers 12 --rate 12000`, with the settings of run 2, and only SIGTERM and the faults of ingesters and of three servers | 2.1 million | 21 | 2,439 | **Failed, by an error of the judge.** The same record passes the mended one |
| 7 | The same | `--seed 27 --seconds 90 --rate 6000 --upgrade-from` 0.4.1 | 960,000 | 23, and 18 upgrades of a node | 1,412 | Passed the mended judge. One deletion spared events of its own version, and its logs were not kept |

**Run 6.** The deletion of version 1670 spared 3,007 offsets of one partition that an answer of that very version counted as saved. The leader's log showed why: a tick had shared that commit, and came after the deletion in it.
A deletion takes its fence when it is applied, as in earlier releases, so no earlier version had those events. The judge had demanded the offsets of the deletion's own version, and now demands those of the versions before it.
That is more lenient, since the answers showed only a version one to eight commits before. So a run also fails if more than one deletion, and a tenth of the others, spare events of their own version. That change has had no second reader.

`promise_answers_through_changes` gave 849, 5,256, 2,628 and 3,504 right answers with the seeds 1 to 4, the last at fa8b2660. `promise_views_of_range_joins` passed with the seeds 1 and 2, where 458 of 1,200 refreshes computed only a part.
A first run of seed 2 was stopped after 200 s, without a finding. `promise_estimates_of_a_large_table` passed with the seeds 1 and 2, the last at fa8b2660. None of these is in CI. The other checks ran once each, and are not kept.

## The tests that changed

They were read beside their former selves, and not run. Changes that only add a case or follow a renamed field are left out.

| Change | Verdict |
|---|---|
| `ops_restart_reads_the_whole_topic_again` | **More lenient for its former workload,** as [its entry](loosened-checks.md#a-restarts-bytes-against-the-promise-of-a-127th) says. No test as strict can stand beside the promise of a 127th |
| `promise_direct` and `clients.py` send `UPDATE` where they sent `DELETE` | **As strict.** Each needs a statement that is not supported |
| Four queries of Druid's reference and two cases of `druid.txt` | **Stricter.** They require an answer where they required a refusal, and quantiles keep the case of the refusal |
| `from_druid.rs`, and the test of dbt | **Stricter.** `hyperUnique` takes the place of theta among what is not carried over |
| `World::estimate` in `upkeep.rs` has a filter | **Narrower, by a new rule.** Its tests cover the budget for few matching rows, and a new test has the rule for many |
| `MAX(price)` beside `COUNT(*)` left the queries that cannot be estimated | **As strict.** Three other forms took its place, and a strict budget still refuses it |
| `partitions_agree` goes through fingerprints | **Narrower.** Plans that spell all strings now run only in the released form and under a row filter |
| `life_dropped_choice_keeps_erased_value` | **As strict.** Its set-up is another, but it must still reach a dropped choice, and its demand is the same |
| `holders_fail` waits 3 s after it cuts both holders off | **Narrower.** Its demands are the same, but it asks nothing while ticks wait for a holder. `promise_live_path` asks during such a cut |
| `secure_hidden_rows_change_no_reply` lets a filtered user see rows of `sys.usage` | **As strict for its promise.** Those may only be the user's own counts, without CPU times |
| `file_partials.rs`, `a_dense_start_reads_only_its_head` and `promise_reports_by_fingerprints`, which are new | **Each follows a later rule.** The first gained a case. The second takes a summary's whole minute for the head, and the third no longer has a tie of one key |
| `a_part_of_the_nodes_fails_under_load`, which is new, sends 35% of the capacity where it sent 45% | **Weaker, and changed after a failure.** By its own arithmetic 45% was more than remains during hiccups, so that case was wrong. The cut of a zone had not failed, and was lowered with it |
| `scripts/plant-bugs`, `tick_scripts.rs`, the audit's roll-ups | **As strict,** and the last also asks for a theta sketch |

## Not checked

- More than 20,000 events or some tens of queries a second, and so overload. The partials of live runs were used only 8 and 10 times in runs 4 and 5. Brokers got a SIGTERM only twice.
- Estimates under faults other than one dead server, and from the digest. Sketches beyond their exact size, under faults, or against Druid itself.
- Views and statements over PostgreSQL's protocol, during an upgrade, or through a restore. The CPU times of `sys.usage`, and its adding up of minutes.
- A job's file that deep storage loses while only its writer has it.
- Whether queries with `max_lag_ms: 0` are answered during a fault. The judge excuses their refusals, so it missed that a tick's wait for paused holders caused some.
- Whatever came after fa8b2660.
- That `live_late_events_hide_rolled_up_days` fails when both of its guards are taken out.
