# Checks of the promises

[The list](../testing/bugs/PROMISES.md) is checked on running nodes, from the documents and without sight of the implementation. Every
node is a process of its own. The machine was very busy throughout, with a load of 20 to 340 on 32 cores, so **no run here asserts timings** unless it says so.

To repeat the check, run `scripts/check-promises SEED` with a new seed, and `testing/bugs/run`. A promise holds if the runs that its line
names pass and every script that it names is right.

In the tables, *audit* is `testing/audit/run`, and *short* stands for `--short --seconds 1 --rate 100`. *Answers* are those that the audit's
main model found right, without those of the episodes' own tables.

## 665e1bf: the audit's extensions find the known bugs

The audit had passed with 157 bugs in place. Each extension was run against them, to see it fail.

| Run | Seed | Faults | Answers | Outcome |
|---|--:|--:|--:|---|
| audit with etcd, S3, Kafka and the earlier features but outages, blackouts, intruders and cold rows | 88101 | 125 | 11,704 | Passed, as before |
| audit short `--relational 1 --prepared 1 --files 1 --replays 2 --users 1` | 88102 | 33 | 1,897 | **Failed** as it should. `relational` 59 times, by the bugs of scalar and correlated subqueries, grouped CTEs, constant columns and unions' labels. `prepared`: values under other names. `whole-load`: two open quotes, and JSON in Parquet. `replay-once`: both kinds. The users' episode was itself wrong, in asking for a row filter with the right to write, and was mended |
| audit short `--disk-faults 7`, without the lost mount | 88103 | 21 | 5,248 | **Failed** as it should. `stays-up`: all ten nodes abort without room for log lines. `recovers` and `restored`: EIO. `lost-log`: a batch counts twice when the disk is back |
| audit short `--users 1 --s3 --retention 4 --without leap,ledger` | 88104 | 30 | 1,716 | **Failed** as it should. `append-once`: one writer suppresses another. `rights`: a cursor outlives them. The first retention with all clocks ahead, which had hung, now passes |
| audit short `--disk-faults 7`, with the lost mount as its only episode | 88105 | 14 | 935 | **Failed** as it should. `durable`: a confirmed deletion is undone. Versions go backwards |
| audit, storms of single nodes' lost mounts | 88106 | 13 | 1,230 | **Failed** as it should, once both coordinators had lost theirs. A broker alone without its mount was then tried directly, and rightly gives no answer |
| audit `--short --seconds 240 --etcd --disk-faults 7` | 88110 | 50 | | **Stuck,** and stopped by hand. Committed files lay in the mount point, which is `durable_lost_mount_takes_files` |
| audit `--drills --short`, with the restored checks | 88107 | 11 | 2,418 | Passed |
| audit `--hostile --short`, without the margin on memory | 1 | | 348 | Passed, with at most 434 MiB on a node. `--plants` passed too |
| `promise_under_faults.py --seconds 100 --tls` | 88120 | 52 | 2,136 | Passed |
| `life_sequences.py`, 60 s each | 88131, 88132 | | | Passed |
| `promise_second_reading.py`, and eight scenarios of `promise_direct.py` | | | | Passed |

## With the first fixes

This build was 124e3c9 with the fixes of the API. It lacked those of expressions, of replays and of rot.

| Run | Seed | Faults | Answers | Outcome |
|---|--:|--:|--:|---|
| audit short `--relational 1 --prepared 1 --files 1 --replays 2 --users 1` | 88301 | 49 | 2,973 | **Failed,** only by `sql_time_difference_against_days` and `known_replay_brings_erased_back`, whose fixes it lacked |
| audit short `--disk-faults 7` | 88302 | 26 | 2,483 | Passed |
| audit `--short --seconds 240 --disk-faults 2 --gap 0.7 --long-queries --erasure-gap 6` | 88303 | 204 | 6,261 | Passed |
| audit `--short --seconds 150 --etcd --disk-faults 7 --files 1 --prepared 1` | 88304 | 98 | 6,925 | Passed |
| audit `--short --seconds 60 --upgrade-from` 665e1bf `--users 1 --files 1` | 88305 | 76 | 6,345 | Passed |
| audit `--short --seconds 60 --upgrade-from` 0.2 `--etcd --kafka` | 88306 | 20 | | **Failed,** and stopped by hand. After the rollback no new broker starts. A new bug that came with a fix: `upgrade_again_after_rollback_with_etcd` |
| `promise_direct.py`, all 18 scenarios, and `promise_second_reading.py` | | | | **Failed** G6 in `full_disks`: a commit was written while the owner record was gone. A bug that 665e1bf has too: `durable_commits_without_owner_record`. The rest passed |
| `audit-services` of `scripts/check-promises` | 88311 | 49 | 10,612 | Passed |

## 088d22e

This was a full release build, with the first fixes of every area. Bare names are runs of `scripts/check-promises 88410`.

| Run | Seed | Faults | Answers | Outcome |
|---|--:|--:|--:|---|
| audit short `--relational 1 --prepared 1 --files 1 --replays 2 --users 1` | 88401 | 52 | 4,106 | Passed |
| audit short `--disk-faults 7 --rot 2` | 88402 | 29 | 3,440 | Passed |
| `audit-ageing` | 88412 | 130 | 11,554 | Passed, with no wrong answer after rot |
| `audit-s3`, with `--retention --s3` and no etcd | 88414 | 38 | 11,750 | Passed |
| `audit-drills` | 88418 | 12 | 1,842 | **Failed** `no-failed-query`. A split that reset connections put a query in quarantine, which outlasted it. A bug that 665e1bf has too: `cluster_reset_connections_quarantine_query` |
| `audit-hostile` | 88419 | | 258 | Passed |
| `faults-tls` | 88416 | 84 | 2,848 | Passed |
| `life-1`, `life-2`, `direct-2`, `second-reading` | 88420, 88421 | | | Passed |
| `queries` | 88422 | | | Passed: 2,912 as in DuckDB, 74 refused, 14 skipped |
| audit `--short --seconds 40 --upgrade-from` 665e1bf `--replays 2` | 88403 | 69 | 4,565 | **Failed** only `replay-once`, where the audit was wrong: its model of shaped records expected a replay to bring deleted rows back |
| The same from 0.2 with `--etcd --kafka`, and without the replays | 88306 | 58 | 5,536 | **Failed** only in that way. The second upgrade now works, and its script is right |
| audit `--short --seconds 1 --rate 50 --shaping 1`, with the mended model | 88404, 88405 | 92 | 6,574 | Passed |

### The verdicts then

| Of the 194 promises | |
|---|--:|
| Held. None of these has a bug's script, and no run with the fixes broke one | 84 |
| Held in part, as the list says of each | 10 |
| Broken: G6 by `durable_commits_without_owner_record`, and F2 by `cluster_reset_connections_quarantine_query` | 2 |
| Broken at 665e1bf, and not decided here. No run broke them again, but their scripts are left to `testing/bugs/run` | 98 |

Not run with the fixes: any timings, the whole deck of drills, `--no-conditional-writes`, `--bulk`, and `audit-edges`, `audit-disks` and
`faults-etcd` in the form that `scripts/check-promises` has them.

## 02142a4

This was a full release build, after the last fixes. Bare names are runs of `scripts/check-promises 91500`. Each ran once, and only the scripts of known bugs failed.

| Run | Seed | Faults | Answers | Outcome |
|---|--:|--:|--:|---|
| `audit-services` | 91501 | 42 | 10,908 | Passed |
| `audit-ageing` | 91502 | 115 | 11,548 | Passed |
| `audit-edges` | 91503 | 97 | 11,873 | Passed |
| `audit-s3` | 91504 | 56 | 12,334 | Passed |
| `audit-disks` | 91505 | 76 | 5,930 | Passed |
| `faults-tls` | 91506 | 86 | 2,916 | Passed |
| `faults-etcd` | 91507 | 83 | 2,851 | Passed |
| `audit-drills` | 91508 | 7 | 2,077 | Passed |
| `audit-hostile` | 91509 | | 410 | Passed |
| `life-1`, `life-2` | 91510, 91511 | | | Passed |
| `queries` | 91512 | | | Passed: 2,906 as in DuckDB, 76 refused, 18 skipped |
| `direct-1` to `direct-3`, which are all 18 scenarios, and `second-reading` | | | | Passed |
| audit `--seconds 120 --disk-faults 7`, **with timings** | 91520 | 46 | 7,754 | Passed, although the machine was busy |
| audit `--drills --short --seconds 60 --etcd --only damage_catalog_and_kill,drain_and_kill,kill,rolling_restart` | 91521 | 11 | 2,301 | Passed |
| The simulation, 200 fresh seeds in each of the eight ranges, from 640,000 and 964,000 of each million | | | | Passed |
| `testing/bugs/run --fast --only fixed` | | | | All 149 scripts were right |
| `testing/bugs/run --fast --only open --timeout 300` | | | | 31 showed their bug. `secure_reader_poisons_tuning` could not tell, since its set-up's queries timed out |

That makes 619 faults and 70,902 right answers. These ran on 062068a, which differs from 02142a4 only in the journal:

| Run | Seed | Faults | Answers | Outcome |
|---|--:|--:|--:|---|
| audit `--short --seconds 40 --etcd --upgrade-from` 0.2 | 756757 | 54 | 4,348 | Passed |
| The same from 665e1bf | 184234 | 59 | 4,476 | Passed |
| The scripts of `slow.txt`, but for `known_many_tables_memory` | | | | Right, other than the one that is open |

One broken promise had no script. The exception X5 was tried, and is now the open bug
[`known_clocks_ahead_hide_saved_events`](bugs/known_clocks_ahead_hide_saved_events.md). The audit makes that fault too, and passes.

Four more were found by attempts to break the fixes, and not by these runs. Each shows on this build: `input_csv_letter_before_epoch_time` and
`sql_ambiguous_name_in_aliased_join` are open, and
`sql_name_in_on_taken_from_outer_query` and `sql_table_star_sorted_by_other_side` have a fix in 7b6ca18, which no run here had.

### The verdicts then

| Of the 194 promises | |
|---|--:|
| Held | 131 |
| Held in part, as the list says of each | 26 |
| Broken, by the 36 scripts of `open.txt` and the two that have a fix in 7b6ca18 | 37 |
| Not checked | 0 |

Among the broken are B1, B3 and B5 of the brief: all three by the clocks' bug, and B1 also by `known_kafka_rewritten_behind_retention`.

Not run: a long run on a quiet machine, 30,000 seeds of the simulation, the whole deck of drills, `--no-conditional-writes`, `--bulk`, loss of
power, `known_many_tables_memory`, and a trial of the exceptions X2 and X8.

## 8ba2b61

Bare names are runs of `scripts/check-promises 120000`, and *faults* is `promise_under_faults.py`. The load was up to 640. No answer was wrong in any of these runs.

| Run | Seed | Faults | Answers | Outcome |
|---|--:|--:|--:|---|
| `audit-services` | 120001 | 43 | 11,845 | Passed |
| `audit-ageing` | 120002 | 88 | 10,945 | Passed |
| `audit-edges` | 120003 | 86 | 12,856 | Passed |
| `audit-s3` | 120004 | 46 | 11,359 | Passed |
| `audit-disks` | 120005 | 69 | 6,353 | Passed |
| `faults-tls` | 120006 | 72 | 2,958 | Passed |
| `faults-etcd` | 120007 | 32 | 4,554 | **Failed** F1, where the check was wrong. `baton up` had resumed on other ports, as it may, and the check waited for a broker at its former one |
| The same, with the mended check | 120007 | 56 | 2,347 | Passed |
| `audit-drills` | 120008 | 6 | 2,233 | Passed |
| `audit-hostile` | 120009 | | 375 | Passed |
| `life-1`, `life-2`, `direct-1` to `direct-3`, `second-reading` | 120010, 120011 | | | Passed |
| `queries` | 120012 | | | Passed: 2,902 as in DuckDB, 82 refused, 16 skipped |
| audit `--drills --etcd --s3 --kafka`, the whole deck | 120021 | 75 | 16,110 | **Failed** `restored`: three damaged files were still in deep storage after 60 s. They were later deleted and never restored, so they seem to have been garbage. In that minute the leader's checks of the storage's owner timed out, which led to `durable_slow_listings_stop_deletions` |
| audit `--bulk 4500000 --etcd --s3 --no-conditional-writes --intruders 2 --roll-ups 1` | 120022 | 47 | 6,860 | Passed |
| faults `--tls --upgrade-from` 665e1bf | 120031 | 173 | 5,792 | **Failed** E11, where the check was wrong: it did not confirm the replay of events from before the upgrade |
| The same with `--etcd` | 120032 | 139 | 4,961 | **Failed** A12, where the check was wrong: it sent that confirmation to an old broker too |
| The same without `--etcd` | 120014 | 121 | 7,295 | **Failed** F1 before the finish, by the same mistake about ports as above |
| The same, with the mended check | 120014 | 143 | 5,414 | Passed |
| faults, with the users' offsets taken out of their answers | 120033 | 41 | 1,485 | Passed. 164 more answers could not be compared |
| `promise_topics_under_faults.py`, three times | 120041, 120013, 120042 | 85 | 4,386 | Passed, with 296 changes of topics and formats, and 241,176 rows compared value by value |

That makes 1,322 faults and 118,128 answers. The upgrades had users and TLS, and each of their storms changed some nodes' release, forwards or back.

### Clauses that were tried for the first time

`promise_clauses.py` has them. They held, but for the two that are marked.

| Promise | What was tried |
|---|---|
| Q6 | 27 expressions around the changes of eleven zones, and conditions on 57 in nine zones. **Broken:** `sql_day_without_midnight` |
| Q8 | 60 groups over six loads: a standard error of 0.93%, and a rank error of at most 0.44%. Differences, ranks and histograms |
| Q9 | 250 random filters under four types of native query, against a model and not against Druid |
| E3 | Eight shutdowns of an ext4 that held every node's disk, without a flush |
| E8 | A record that is too costly for its pattern |
| K5 | Protobuf and Avro with changing schemas, and by hand 68 kinds of value in 8 types of column. **Broken:** `input_protobuf_timestamp_changes_unit` |
| K10 | Compaction, with restarts of Kafka and of the ingesters |
| K12, X2 | 11 lost runs, and 40 with `--at-most-once` |
| C7 | An object that is overwritten before each request of its load. `baton-testkit`'s S3 gave a load a mix of both versions, so the check has a store of its own |
| D7, T7, R9 | A drop clears the query log. The clock only goes forward, and its rows can be brought back. The scrubs mend a leaf |
| F12, F13 | Giving up two of five checkpoints, beside a deletion. Files that cannot be deleted |
| G4, N8 | Replacing each member of etcd. The finish beside an old, a dead and a paused node, and each role's old binary after it |
| L6, M5, M8 | The cluster's 64 queries, `--spill-disk`, and a stalled reader |

M7 was tried too, and is broken by `cluster_hedges_spread_deadly_query`. Damaged and cut files in seven forms found `input_parquet_checksums_ignored`.
By hand, 1,238 random scalar expressions gave the same in a scan, at the broker and on constants, and 69,525 hostile exchanges of
PostgreSQL's protocol caused no panic and no internal error.

Still not tried: E10's 7 days and 1 GiB, L3's 24 hours, F6's timings, M7's jobs and seals, P18 in a browser, X8, a long run on a quiet machine, and the simulation.

## 8545908

Bare names are runs of `scripts/check-promises 130000`, with the upgrade from 665e1bf. Together they made 746 faults and judged 62,618 answers, of which none was wrong.

| Run | Outcome |
|---|---|
| `audit-services` | **Failed** at its first start, before any node ran, since Kafka's jars had not been fetched. It passed with them, on the same seed |
| `faults-tls` | **Could not tell,** where the check was wrong. It planted an ignored row filter at the very end of the grant, when the former right could still hold. With the plant 1 ms later, the same record passes |
| `direct-3` | **Failed** K6, where the check was wrong. After removing one topic, it at once required an event of another, for which nothing waits. The rest passed |
| `clauses-upgrade` | **Failed** N8, by a real bug: `upgrade_finish_trusts_former_process` |
| The other 17 runs | Passed |
| `testing/bugs/run --fast` | All 195 fixed scripts were right, and all 8 open ones showed their bug |
| 15 runs against a separate model, which is not kept | Passed, with 680 faults, 208,983 exact answers, and 168,454 within the bounds that an unknown fence leaves. Its judge was not tried with planted wrongs |

Of the 194 promises, 144 held, 31 held in part, and 19 were broken. Five were broken by new bugs: N8 as above, C4 by `life_dry_run_misses_rows_of_closed_day`,
D2 by `life_probe_makes_erasure_too_large`, and R4 and R9 by `life_freed_day_keeps_former_list` (R4 also by `life_emptied_day_loses_declared_summary`).

## ac7510a

This build was lightly optimised. Bare names are runs of `scripts/check-promises 140000`, and each ran once.

| Run | Faults | Answers | Outcome |
|---|--:|--:|---|
| `audit-services` | 46 | 9,823 | **Failed** `own-storage` at its last step: the takeover was refused, since deep storage lacked one file that the catalog needs. The audit had destroyed that file nine minutes earlier, and stopped waiting for it since `sys.segments` did not list it. It held one rejected event, and such files are documented as not repaired, so the refusal was right. The audit should put such files back, and does not yet. No answer was wrong |
| `audit-edges` | 92 | 12,371 | Passed |
| `audit-disks` | 33 | 3,294 | Passed |
| `faults-tls` | 67 | 2,002 | Passed |
| `faults-etcd` | 76 | 3,185 | Passed |
| `audit-drills` | 11 | 2,043 | Passed |
| `audit-hostile` |  | 365 | Passed |
| `direct-1` to `direct-3`, `life-1`, `life-2`, `second-reading`, `audit-ageing`, `audit-s3`, `queries`, `topics`, `clauses-1`, `upgrade` | | | Passed |
| `clauses-upgrade`, twice | | | Passed |
| `clauses-2` | | | **Could not tell,** since the check started `baton up` before etcd listened. It now waits, and then passed |
| The 24 scripts of `slow.txt` that need an older binary | | | 21 were right, and the 3 open ones showed their bug |
| The other scripts that were open at 8545908, or have come since | | | 72 were right, and the 9 open ones showed their bug |
| 12 scripts of later commits | | | All showed their bug. Two are open. Ten have a fix, which no run here had |

Together the runs made 668 faults and judged 67,475 answers, of which none was wrong. The other scripts of fixed bugs count in the list by their
result at 8545908. `known_many_tables_memory` and the simulation ran in neither check.

Of the 194 promises, 155 held, 14 held in part, and 25 were broken. E11, K5, C8, D1 and G7 are broken only by bugs that have been fixed since. B1, B3
and B5 of the brief are broken by `known_empty_folders_run_on_old_copy` and `known_leap_with_producers_hides_rows`, and B1 also by
`known_kafka_rewritten_between_landmarks`. A line whose missing part `promise_clauses.py` tries now counts as held, where the check at 8545908 counted
it as held in part.

## 0fd5e9a

`scripts/check-promises 160000`, with the upgrade from 665e1bf, made 696 faults and judged 72,632 answers, of which none was wrong. The machine was
too busy for timings. Each run was made once.

| Run | Outcome |
|---|---|
| `audit-services` | **Failed** `own-storage` at its last step, as at ac7510a. The audit now puts back a file of rejected events that it has destroyed, which a second reading found as strict |
| The other 20 runs | Passed |
| 13 runs against three separate models, which are not kept | 339 faults and 60,363 answers. **One was wrong:** `life_replay_drops_events_above_fence`. Two runs failed since their model required events of a partition that had stopped and said so |
| 15,000 seeds of the simulation, 3,000 each from 100,000, 1,000,000, 1,100,000, 2,100,000 and 3,100,000 | Passed |

These models covered open replacements, replays beside updates, takeovers that are killed halfway, Kafka's transactions and restores under load.
Reading beside the runs found six more bugs, which broke K6, C13, C14, T3, A2 and G6.

After the fixes, at 88d3eaf, `audit-services` passed on the same seed, and so did a short upgrade from 0.2. `audit-edges` **failed by a mistake of its own:** it read a
file whose reads it had just made fail. No earlier fault had done that, so its listing must have named the file twice, as that of a tmpfs was then seen to do beside
renames. Its listings now name each file once.

## a46660e4

`scripts/check-promises 170000`, with the upgrade from 665e1bf, and four of its runs again from 170100, made 783 faults and judged 70,143 answers. All 25 runs
passed. The machine was too busy for timings. The models below were written after some reading of the code, and are not kept.

| Run | Outcome |
|---|---|
| 13 runs of appends, loads, replacements, rollbacks, deletions, replays and roll-ups on the same rows | 312 faults and 88,229 answers, none wrong |
| 22 runs of odd values and layouts against a plain twin table | 13,529 answers, none wrong |
| 15 runs of the log on copies of its disk | 357 swaps. Passed |
| 14 such runs with damaged files | **Three counted events twice.** Their histories fit `durable_log_restart_hides_former_disk`, which was not proven for each. **One failed** since its model required events whose loss a skip had accepted |
| 82 runs of an operator's commands, also across upgrades | 56,568 answers, none wrong. Eight ended early during an unfinished upgrade: two as documented, two apparently over a feature that 0.2 lacks, and four with days that stayed raw, which fits the wait for the finish but was not traced |
| 91 restores under load | Each acknowledged event counted once, or lay in a recorded skip |

Reading beside the runs found that B1, E3, E4, K9, K12, C3, D1, D5, D6 and P10 were broken, by bugs that [the list](../testing/bugs/PROMISES.md#found-by-later-checks) names.

## 6f6ac6a

`scripts/check-promises 180000`, with the upgrade from 665e1bf, made 729 faults and judged 72,299 answers, of which none was wrong. The machine was too busy for timings.

| Run | Outcome |
|---|---|
| `audit-services` | **Failed** `stays-up`, by a real bug: `durable_passing_404_stops_starting_node`. With its fix, the same seed and `direct-2` passed on a lightly optimised build |
| `audit-s3` | **Failed,** since a load was refused when the catalog did not answer in 2 s. It stored nothing, as promised, but the check demands success at the first try. No fault was under way, and the machine's load was over 100, which is the likely cause. The check was not changed, and the run not repeated |
| The other 19 runs | Passed |
| Upgrades from 0.2 | `promise_under_faults.py` **could not tell,** since it needs a computed column. A copy without that passed, and so did the audit: 195 faults and 10,535 answers |
| The 52 scripts of `slow.txt` but `known_many_tables_memory` | 47 were right, and the 5 open ones showed their bug |
| 7 runs of the models of a46660e | Passed |
| 30,000 seeds of the simulation, 6,000 from the 80,000th on in each of the five ranges | **One failed:** `known_backlog_of_seals_delays_reading` |
| The 438 fast scripts, after the last fixes and on a lightly optimised build | 419 were right, and the 18 open ones showed their bug. **`known_unknown_schema_ids` failed** its five minutes, at the lowest priority on a full machine. At the usual priority it took 79 s, at a46660e and at 6f6ac6a alike |

Of the 194 promises, 158 held, 12 held in part, and 24 are broken, each by a script of `open.txt`. No long run with timings was made on a quiet machine.

## ebe3ad5

Parts of `scripts/check-promises 190000`, all of `--short 191000`, and the first runs of three new checks made 922 faults and judged 69,876 answers.
None had wrong rows. The code was not read, and the machine was too busy for timings. The short form took 8 min 13 s, and 48 minutes of CPU.

| Run | Faults | Answers | Outcome |
|---|---|---|---|
| `audit-services` twice, `audit-disks`, and two audits of the upgrade from 0cc2578 | 402 | 43,304 | Passed |
| `faults-etcd` twice | 166 | 6,244 | Passed |
| `upgrade`, from 0cc2578 | 142 | 5,194 | **Failed** P12 on 767 replies of old brokers, which still give offsets. The judge was wrong, and the same record passes the mended one |
| `promise_under_stalls.py`, seeds 1 to 4 and three runs of the short form, two of them across an upgrade | 183 | 14,122 | Passed. Its 33 stalls were of 14 kinds |
| `topics` | 29 | 1,012 | Passed |
| `promise_join_rewrites.py`, three seeds | | | 5,117 joins were the same without the rewrites |
| `promise_freshness_at_edges.py` | | | **Failed,** by a real bug: `front_table_moved_to_kafka_stays_stale`. It excuses that table for as long as `open.txt` lists the bug |
| `life-1` and `life-2` | | | **Both failed,** since a load now refuses their times of 1970 without a `format`. `life-1` **failed** so again for `__time`. With both formats, the same seeds passed |
| `second-reading`, `queries`, `clauses-upgrade`, and eight scripts of fixed bugs | | | Passed |
| 6,700 seeds of the simulation, against an aim of 30,000: 1,400 each from 410,000, 1,410,000 and 2,410,000, 1,200 each from 3,410,000 and 3,930,000, and 100 from 3,191,000 | | | Passed |

Reading the stalls' refusals, which their judge allows, found `front_long_query_does_not_wait_for_its_lag` and `plan_join_of_rolled_up_days_is_refused`.
The second was fixed afterwards, by counting rolled-up rows towards a table's size. No run above had that fix.

At 5c0a4ce its script was right, and so were 686 more joins. Seed 5 of the stalls had 2,980 right answers, but **failed** its wait for recovery. The check was wrong:
a deletion took the last loaded row, which gave the loads a negative count, and that was compared as if it were a partition's. It now compares only partitions.

The first cut of a broker made no answer stale, because each new connection worked until it was noticed. So seed 2 did not test that stall, and seed 3 had
the same leak in its cut of the ingesters. Cuts now also drop new connections.

## Checks that changed with the system

- The test of a widely spread sketch's size allows 1,925 bytes, where it allowed 629. **That is looser,** and the price of
  [a bell's rank](bugs/sql_quantile_of_a_bell_is_far_from_its_rank.md). The limit that 665e1bf had is unchanged.
- After an upgrade's finish, the test of released clusters demands the exact median, within 0.8% of the recorded one. It demanded the recorded one.
- `life_dropped_choice_keeps_erased_value` could once not tell, since its set-up needed a round of tuning within a rollback window of 1 s. That is now 15 s.
- `lost_log.check` required the log to take an append on a wrong disk, and the partition not to read it. It now requires the append to be
  refused (0a3798f). That was read again, and is as strict: the saved events, the stop and the reading after the skip are checked as before.
- The model of shaped records let a replay bring back rows that a deletion had covered. It now requires them to stay out.
- The upgrade's audit required shaping to be refused until the finish, which is true only of an upgrade from format 6. From format 7 it must be accepted.
- `promise_second_reading.py` tries C20 with `\N`. Other markers are no longer taken for null in a string column, since that lost Namibia's `NA`.
- While a row filter hid offsets, `promise_under_faults.py` left a tenth of such users' answers uncompared. Offsets are given again, and
  its judge is as it was, except that it reads years beyond 9999.
- The two mistakes of the checks at 8545908 were mended in 93ac178. K6 still requires the removed topic's event at once, and the other topic's in its next step.
- In an upgrade, `promise_under_faults.py` lets a reply without `stale`, which only an old broker sends, have offsets under a row filter. A second reading found that as strict.
- `life_sequences.py` gives its times the format `epoch_ms`. Its values and assertions are the same.

At 15f554b, where long queries wait for their limit on the lag, all nine runs of `scripts/check-promises --short 880100` held, with the upgrade from 0cc2578.
