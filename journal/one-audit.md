# One audit in place of two checks

`check/` and the audit had been written apart, and both ran real processes under faults and held the answers against a model. That
gave two clusters, two networks, two records, two models and two judges to keep up. Only the audit had followed the newer features.
a912676 is a commit that still has both.

## Options

| | |
|---|---|
| Delete `check/` | Comparing the two line by line showed what that would lose: most rows of the tables below. `check/` had found [four bugs](independent-check.md#findings) with those faults |
| Add its faults to the audit's storms | Its strictest rules need one fault at a time, a healthy cluster before each, and no overload. Storms have none of these. The audit's recorded seeds would also draw other faults |
| **Add a mode to the audit** | `--drills` has `check/`'s deck, load, settings and rules, on the audit's cluster, record, model and judge |

The price is that one model now judges everything, so a mistake in it has no second opinion on real processes. The simulation still has its own.

## Faults

"Storms" is what the audit had before. Each drill is in `Drills.deck`, as often and with the same roles as in `check/`'s deck.

| In `check/` | In storms | The drill |
|---|---|---|
| `kill`, `pause`: every role, mostly the leader | Yes, but only three roles alone | `kill`, `pause` |
| `isolate`: requests lost, or reset | Only silent loss | `isolate` |
| `cut_one_way`, `split`: by who called; requests lost, replies lost, reset, or 30% loss | Only silent loss, which ends the calls in both directions | `cut_one_way`, `split` |
| `kill_all`: a role, servers with ingesters, or everything, at one instant | By chance, one after the other | `kill_all` |
| `ambush`: a role is killed as a change is sent | By chance | `kill_all_during_change` |
| `lose_acknowledgement` | Only between client and broker (`--repeats`) | `lose_acknowledgement` |
| `flap` | No | `flap` |
| `long_pause`: beyond the grace of garbage | No | `long_pause` |
| `rolling_restart` | Only with `--upgrade-from` | `rolling_restart` |
| `drain`: by the command, then a kill | By HTTP, without the kill | `drain_and_kill` |
| `wipe`, `wipe_all` | Yes | `empty_disk`, `empty_all_disks` |
| `old_disk`: four seconds old | From the last such fault | `recent_disk` |
| `damage_disk`, `damage_live` | Only while running | `damage_stopped_disk`, `damage_running_disk` |
| `damage_deep`: with a wipe, left for Baton to repair | The audit puts files back, except with `--losses` | `damage_deep_and_wipe` |
| `damage_tail` | The same, and not with all servers down | `damage_tail` |
| `damage_catalog`: every commit, for good, then a restart | Twenty commits, for a while | `damage_catalog_and_kill` |
| `overlap` of two to four | Yes | `overlap` |
| `sabotage`: needed files are deleted at the end | For a while | `delete_needed_files` |

## Load

| In `check/` | In storms | In the drills |
|---|---|---|
| 400 events/s: fresh, late by up to 40 days, early, and crowding into the interval that is changed | No crowding, and two days late at most | `GrowingTable` |
| 1% malformed events of five kinds | Fewer, and two kinds were missing | 1%. `BAD_LINES` has those two now |
| Batches sent again, to other brokers | Yes | The same code |
| Groups, top-N and distinct counts over fixed and sliding windows; Druid's SQL; caches, summaries and partial answers on and off | Yes | `workload.ask`, at `check/`'s 30 queries/s |
| Listings of raw rows with the added columns, and of all rows at the end | No | `questions.listing` |
| Loads, replacements, killed loads, and deletions by interval and filter | Yes | `DrillChanger`, which also deletes by a filter alone |
| Rollbacks of the last replacement but one, and after other changes | Only at once | `undo`. The model now allows them |
| Empty replacements that stay open for 3 s | No | `slow_empty_replace` |
| Rival replacements, bad loads, and updates that lose data | No | `rival_replacements`, `bad_load`, `bad_update` |
| Updates of partitions, chunk length, columns, replicas, sort key and summaries | Not the first two | `update` |
| A table that expires and is dropped; Kafka's transactions | No | `ExpiringTable`, `Topics` |

## Rules

| In `check/` | In storms | In the drills | Planted wrongs |
|---|---|---|---|
| `once` | Yes | `exact`, `no-loss`, `no-duplicate`, `rejected` | `loss`, `duplicate`, `silent_gap`, and now `late_loss`, `late_fence`, `zero_for_null` |
| `version` | Yes, but not that added columns stay | `one-version` | `mix`, and now `lost_replacement`, `lost_column` |
| `partial` | Yes | `partial` | `overstated_gap` |
| `forwards` | Yes | `never-backwards`, `one-version` | `stale` |
| `appends` | Yes | `append-once` | None, as before |
| `expiry` | No | `expiry` | Six, one for each way to break it |
| `refusals` | No | `refused` | `bad_load_accepted` |
| `available` | For three roles, not with `--short`, and overload is excused | `no-failed-query`, without those limits | `overload` |
| `errors`: status and code | Only the code | `honest-errors` | `wrong_status` |
| `crashes`, and status 0 on SIGTERM | Noticed late; the status only in upgrades | `stays-up` | `crash`, `unclean_exit` |
| `repair` in 60 s | In 300 s, with `--losses` | `restored`, in 60 s | `no_repair` |
| `recovery` in 120 s, with all copies | In 300 s, with all copies only at the end | `recovers`, in 120 s | `deleted_file` |
| `coverage` | Other evidence | `coverage`, and `schedule.EVIDENCE` | `mostly_refused` |
| `fresh`: every answer | One answer for each append, in quiet stretches | `fresh` | `slow_to_show` |
| `resumes` | No | `resumes` | `slow_to_resume` |
| `checker` | Yes | `the audit itself` | None, as before |

## What differs

- `check/` went on with changes to other intervals while one had an unknown outcome. The audit's model takes one change at a time for each
  table, so the drills have two tables, with half of the events each.
- A rollback whose effect no query could show is repeated with its `Idempotency-Key`. `check/` inferred its outcome from the model.
- `check/` gave each row a random 40-bit weight. The audit's census has the count, the largest and the sum of the offsets, and the sum of a random value of 11 bits.
  Listings compare single rows in both.
- `check/` falsified answers of every run's record. The audit's plants have a run of their own, `--plants`.
- A deletion that matches no row is not sent, since no probe could show whether it happened. `check/` sent those too.
- A cut is made host by host, where `check/` made it at once, and a request for the status may take 10 s, not 7.
- An independent reading found more that the merge had loosened, which is restored: overlapping faults aim at a leader's successor, the probe
  after a change uses caches and summaries, and the timeouts and paces of queries, appends and loads are those of `check/`.
- Timings are on in a long run, unless `--no-timings` is given. `check/` had them off unless asked.
- `--only` takes the names of drills, and no longer a role. `--pace` is gone, though `--rate` still sets the events.

## Why `damage_tail` alone fails `coverage`

It is no bug in Baton, and the rule is right. `damage_tail` keeps all servers down until the tail's files are repaired, and the next one
follows a second later. In `scripts/check --only damage_tail --faults 3 --seed 923999`, the faults covered 82 of 93 s. Only 378 of 2,672 answers
were complete, but all 208 queries outside the faults were among them. Such a run says too little about queries to pass, and `coverage` reports that.
The rule is kept as it was, so `--drills --only damage_tail` fails it too. In a whole deck the drill passes.

## Runs

Each is `testing/audit/run --drills` with these flags, on a binary of about 3d897fc. The machine was busy, so timings were reported and not enforced.
Each passed at its first try, and `--plants` found all 31 wrongs. No bug has yet been planted in Baton itself against the drills.

| Flags | Faults | Right answers | Partial among them | Errors or no reply | Longest wait to be visible: healthy, and after a kill or pause |
|---|--:|--:|--:|--:|---|
| `--short --seed 1` | 13 | 2,219 | 5 | 282 | 0.8 s, 2.1 s |
| `--seconds 1 --no-timings --seed 2`, one deck | 62 | 13,899 | 449 | 1,388 | 1.2 s, 2.4 s |
| The same with `--seed 3 --kafka --etcd --s3` | 75 | 15,920 | 412 | 1,437 | 2.0 s, 2.6 s |
