# Checks that had been loosened

By 665e1bf some checks had been loosened, or changed without a second reading. Each was read again by somebody who had written neither
it nor the code that it checks. Either it is restored, or the line says why it is as strict as the promise.

## The audit

| What had happened | What came of it |
|---|---|
| Answers could be wrong for 10 s after bits had rotted, and without timings for any time | **Restored.** Any wrong answer after rot is now a breach, `exact-despite-rot`, with or without timings |
| A node could have a tenth more than its `--memory` under `--hostile` | **Restored.** The limit is `--memory` itself. The hour-long runs that passed had peaks of 771 MiB of 1,024, so this needs no margin |
| The merge of the two checks lost deletions that match no row | **Restored** in the drills, as `delete_nothing`. The deletion is repeated with its key until a reply says that it was made |
| The same merge cut each row's weight from 40 bits to 11 | **Restored.** Half of the drills' censuses also sum three more random columns, which makes about 50 bits. The others stay as they were, since summaries can answer them |
| The same merge lost the second model | **Not restored as it was,** but the main model is no longer alone on real processes. `--relational` is judged by SQLite, and `promise_under_faults.py` and `life_sequences.py` by DuckDB |
| 9b0c359 restored other parts of that merge, unreviewed | **Confirmed** against `check/` at a912676: timeouts of 15 s for queries, 2 s for appends and 90 s for loads, loads killed from their first millisecond, and overlapping faults whose victims are picked one by one. The commit changes no rule |
| No bug had been planted in Baton against the drills | **Still so.** Only `--plants` tries their rules, by wrongs in the record |
| A repeated load may be abandoned (cf8c13e) | **Confirmed.** The excuse needs a 404, more than `--load-timeout` since the load began, and none of its rows in the table. That is the documented behaviour, and the run counts each case. It is a little wide, since it goes by the load's age and not by its silence |
| A server's copy may go within 1 s of the loss of its original | **Confirmed.** A server checks the original and then deletes its copy. No store makes those two one step, so a loss between them cannot be seen by any system. The audit puts such a file back and counts it |
| Refusals for overload are excused | **Confirmed.** Only ordinary runs excuse them, whose load is meant to overload, and a 429 is a documented and honest answer. The drills excuse none |
| `--drills --only damage_tail` always fails `coverage` | **Confirmed,** and left so. The rule is right that such a run says too little, and to leave the drill's time out of it would loosen it for whole decks |
| `same-estimate` left out a quarter of the questions (a095f30) | **Confirmed** as restored by cf13758: it holds for every question that allows an estimate |
| With `--retention --s3` and no `--etcd`, the audit waited for a commit that could not come. S3 refuses requests that are signed a year from its time | **Replaced.** If S3 holds the catalog, its clock now leaps with the nodes' while the first retention is confirmed. The steps, the waits and the rule are the same, and no clock is left that knows the true time. Leaps that S3 does not share are still made by `leap`, and with `--etcd` |

## Other tests

| What had happened | What came of it |
|---|---|
| Two planted bugs in erasure were removed (5806d55) | **Confirmed** as back in `scripts/plant-bugs` since d8bbefe, each with the test that must catch it. They were not planted again for this reading |
| The test of a rotten sum in the cache repeats its set-up up to three times (e2e593b) | **Confirmed.** Only the set-up is repeated, the test fails if it never gets a wrong sum, and what it asserts afterwards is unchanged. It does depend on a wrong answer, so it must change when rot gives none |
| The reference for JSON events lets a later time replace a null one (aa05395) | **Confirmed.** The last of a repeated member counts for every other column too, and the same commit pins both orders, of which the one that ends with null is rejected |
| The simulation excuses a broker's own tuning (97a6559), and an abort of an abandoned load (bcb2683) | **Confirmed.** The first allowed one commit for each request that the network really carried. The second needs the acknowledged version to be the very commit that ended the load without its rows |
| The simulation spares faults that would destroy a last copy | **Confirmed.** Nothing is promised of rows whose every copy is gone but an honest error, which the audit's `damage_every_copy` and `delete_needed_files` check |
| The densest stream's files may be rewritten four times, not three (15f0f7a) | It concerns only speed, and no promise. Left as it is |
| The README's promise 7 gained "filtered", and its promises an exception for rot | The first is right, since a table's `where` is its owner's wish and the records are counted. The second is no fix: [the list](../testing/bugs/PROMISES.md) keeps B1 and B5 binding over it |
| `.ci/run` had not passed whole in one run | It has since, on 8ba2b61 |
| A planted reuse of a zone's bucket for earlier times was missed | **No test can catch it, since it changes no answer.** `buckets_tile_the_days_around_changes_of_offset_in_every_zone` shows that all times in a bucket give that same bucket. It was planted again against a new scan of unordered rows around seven changes of the clocks, which stayed right |
| The simulation has no forgetting and no replays, and it misses `old-definition-read-after-its-update` | **Still so, and other checks have them.** `scripts/plant-bugs --audit` holds the audit to that bug and to `replayed-records-are-kept`, and `life_sequences.py` compares forgetting with a model. All planted bugs still fit the code, but they were not planted again |
| The simulation's deep storage outlasts a checkpoint by 100 ms | **Confirmed.** Without that, a leader dies and deep storage fails before any other node could have read the checkpoint. That is two faults at once, for which only an honest error is promised, and the run gave one |

## The changes from 0cc2578 to ebe3ad52

Each changed or removed test was read beside its former self, again by somebody who had written neither.

| What had happened | What came of it |
|---|---|
| 57 scripts became cases of data | **Confirmed,** query by query. Several now pin whole rows where the script looked at one cell. On 665e1bf the same 49 fail and the same 8 pass either way. Each of the 455 expectations that get an answer was spoiled in a cell, and by an extra row, and the runner caught all 910 |
| Cases may be `right_or_refused`, as their scripts were | **Confirmed,** but it hides a change. 0cc2578 refused 93 such queries, and two more are refused now: `(SELECT MAX(price) FROM ...) * n` of a fraction from `JSON_VALUE`, and `CASE ... THEN n ELSE (SELECT '0') END` |
| `scripts/test` became steps that run side by side | **Confirmed.** Every former step is there with its flags, and a step that was not run fails the whole. Clippy sees the release profile, which hides nothing while no code has `cfg(debug_assertions)`. The audit upgrades from the last release, and not from the same binary |
| 21 scripts of kept summaries became `_kept.py` | **Weaker without need, and restored.** See below |
| `engine.rs` and `summaries.rs` lost their tests of earlier meanings to `kept.rs` | **Confirmed.** They tested the removed dialects. `kept.rs` has those kinds of text, and requires an error for each and an answer from the quoted query |
| `upgrade_old_leader_commits_new_function` was removed | **Restored,** from 0.3.1, since a new broker can still meet an old leader. No condition is known that only format 9 can store, so it does not yet reach the broker's own check. Nor does the audit's `NEW_FUNCTIONS` use anything new |
| The other scripts in [the list of older formats](older-formats.md) | **Confirmed.** What they lost is new code at work in format 6 or 7, which no longer exists. All were run. `finish_trusts_former_process` sleeps where it waited for a release's name, so on a slow machine it may pass without meeting its race. The samples keep every former question |
| `upgrade_users_repeat_released_earlier_is_refused` accepts the refusal | **Weaker, and no fix.** The argument that none exists holds, and the events count once. But a stop of the producers does not excuse it, since a cluster that goes through 0.3.1 never stops. E4's exception now names the appends, and not the stop |
| 11 scripts of times' units in loads were removed | **Confirmed.** They tested guesses that have gone. `input_unlike_durations_get_two_units` has their kinds of formula and their far times, and requires the exact values |
| `durable_lone_log_prefers_stale_token` sends a repeat | **Confirmed** for its own bug, since only the log can answer that. It no longer shows that a restarted log takes new events without a coordinator. That was given up to end a silent loss, and the changelog says so |
| The simulation's check of freshness was relaxed three times | The first is **confirmed:** those records count already. The other two were **wider than their reason, and are narrowed.** They excused every query near any broker's start, where only long queries and short timeouts cannot wait. Any refusal under a limit below 3.5 s was excused too, so nothing required that `max_lag_ms: 0` ever answers. Neither is now excused for a query that can wait. The older check of visibility is as strict as it was |
| The audit's tenants get no offsets | **Confirmed.** The admin's earlier offsets are a slightly older bound for `/v1/sql`, but now bind the other protocols too, and the last check requires every batch |
| `promise_under_faults.py` skips a filtered answer whose offsets nobody saw | **Bounded.** Any number could be skipped. Over a tenth now fails the run, and a wrong count is planted in such an answer. Seed 612617 skipped none of 550 |
| Expectations of SQL changed with the types | **Confirmed.** Each follows from a row of the changelog's table, but for a `RANGE` of months, which was refused and is now answered. `week_from_sunday` had expected the bug |
| Tests of `--holds`, of bare numbers as times and of stray schemas | **Confirmed.** Each requires a refusal or a wait where a guess was accepted, and the changelog has the step |


These came after ebe3ad52, and were confirmed by reading alone:

| What had happened | What came of it |
|---|---|
| Two scripts use `BIT_XOR` where they had `STDDEV` | They need an aggregate that stays at the broker, which `STDDEV` no longer does. Their assertions are the same |
| `relational` does not fail on an internal error of DuckDB | It always had an outcome for that, which the harness hid. Baton's own error is judged first. Such queries are counted, but their number has no bound |
| `life_sequences.py` gives `epoch_ms` to its times | It loads the same instants as before |
| The stalls' wait for recovery leaves out loaded rows | Those have no partition or offset to wait for. The answers' judge is unchanged |

No second reader has seen these: c6dc66c and 13da255 mend the set-ups of four scripts,
 `promise_freshness_at_edges.py` excuses one table while `front_table_moved_to_kafka_stays_stale` is open, and three scripts
about inference create their table from `baton infer`.

### What `_kept.py` had lost

- Its run from 0.2 could not create its table, so it had never checked anything. CI leaves that run out.
- Every text could get `rows_gone`, even `UPPER(path)`, and half of the summaries could be left out. Both numbers are now pinned for each release.
  Texts still read 56 of 58 summaries of 0.3.1, 22 of 73 of 0.3.0, and 5 of 25 of 0.2. They were chosen for having changed.
- No table had a raw day, though the wrong answer that it is named after needed one. Nor did the new binary roll up a day.
- No query was near a summary's text, such as `= '1.0'` beside `= '1'`.
- A number could pass for a string, and an internal error for an answer if the raw rows gave it too.
- Any text that was answered needed no quoted query for its earlier answer. Only two keys of JSON need that excuse.

All of that holds. One thing came to light: if a text's new meaning fails on a table's rows, as `SUM(TRIM(JSON_VALUE(j, '$.p')) * n)` of 0.3.0 does on 19.99,
later days stay raw until its owner takes that text out. The table's `problem` says why.

### The three limits

| Limit | Verdict |
|---|---|
| An old copy with all folders empty | **No fix.** Every byte that a node can read is that of a lawful move. It remains a loss of confirmed data, so B3 and A14 stay marked as broken |
| Kafka rewritten between landmarks | **No fix that is a net gain.** The bound on a summary's size holds. A consumer group's offset would tell, but would stop partitions for a far likelier and harmless cause |
| The rank of a quantile | **No fix that keeps A8.** A sketch that depends on its values alone cannot resolve a late peak, and the others make a closed day's p99 move. The bound on the value is what the documents promise, and estimates widen their bounds by value too. The weakest case is a column of epoch times, where 0.2% is weeks. The choice rests on a model, and speed was not measured |

### What trying the new loads found

Files were written by pandas, Polars, DuckDB, Spark and PostgreSQL, and typed as Excel saves them. These were misread, and now have tests in `crates/import/tests/loads.rs`:

- Two files with `Price` and `price` gave two columns, each half null.
- A folder `country=DE/` overrode a JSON record's own `Country`.
- A double with a `format` rounded `9,007,199,254,740,993`.
- One `"NaN"`, as Spark writes it, made a column text. So did `$1,249.50`, and `1,253` between tabs was taken for 1253. A load now refuses to create
  a table for the last two. Three scripts about inference therefore create theirs from `baton infer`, and assert what they did.

These remained until 2b0ff6e:

- A whole number from -999 to 999 loads as a time of 1970. At least 14 files of tests write such times, each in its own way.
- One file of JSON that spells a name in two ways gives two columns.
- Spark's `\"` in CSV and PostgreSQL's `{a,b}` are refused, and nothing reads them. A folder's `_spark_metadata` is not consulted.
- A new `baton load` reads a zone's name in a time by the new rules even before `baton upgrade finish`. Queries changed their rules only at the finish, in all of 244 forms.

## The checks that changed from 720d608 to 4783417

A second reader compared them. These were weaker than before, and [the last section](#what-came-of-the-last-three-lists) says what came of them:

| Check | How | What would restore it |
|---|---|---|
| The door's tests, which replace the throttle's | 16 misses at once are pinned again. But the last of 2,000 long ones may wait 1 s, where the throttle let it go after 0.5 | Restored to 0.5 s, in 0ac07ed |
| The simulation's promise 6 | An answer is held against the versions that were witnessed, acknowledged or answered from, and not against the head. That follows [the new rule](pinning.md) | The head, for queries that did not poll |
| The scan generator's distinct counts | Pairs get a third of their cases, and bitmaps the rest | Run both forms |
| `secure_files_are_cut_at_hidden_values.py` | It first waits for the rewrite. Before that, the leak was a known issue without a test | Done: its earlier assertion is the open bug `secure_cuts_show_until_the_rewrite.py` |
| The simulation's old seeds | One more draw has changed their runs | Derive that choice from the seed |
| `import/tests/loads.rs` | A failed preview can pass for a rejected row, now only for small numbers as times and for bad arrays | Pin which of the two each case is |

Two tests of the simulation failed at dfc6888. 22d6da0 had loosened them, a second reader judged both weaker, and they were restored. They pass since these changes:

- **Seed 849950, an event about a second later than promise 3 allows.** We had suspected the turns for fetching, but the seed reads Kafka, which takes none. Its ingester's
  memory was full, and each of 24 partitions looked for room at its own pace, so one went 4 s without a turn. Partitions now wait in one line. That changes the run, so the seed's passing proves little by itself.
- **Seed 849901, a query past its deadline of 2 s.** It had waited 1.2 s for a version within its `max_lag` of 1 s, and its cold rows took over a second. With a quarter of its timeout to wait
  it would have been refused as stale, which the checker allows. It now gets that refusal, with the reason, where it was told to narrow itself. **It is no faster:** only the error is another.
- **No answer with both cells and a deletion in 100 seeds.** A client now erases some of a panel's rows between its refreshes. The first 50 seeds of the three ranges have 22, 30 and 5 such answers.

## Sums of doubles in a released partial

Since 9f50077, the test of released partials in `cli/tests/formats` lets `SUM` and `AVG` of doubles differ by 1e-14 of their value, where it asked for the same bits. That is weaker.
[Sums in one pass](fused-aggregates.md) add in another order, and a second reader found the reason sound. Every other aggregate must still be equal.

## Further checks that changed from dfc6888 to 13f8c3c

A second reader found these weaker too.

| Check | How | What would restore it |
|---|---|---|
| `broker_dashboard_waits_for_large_job.py` | A job on a server now meets its precondition, so it misses the broker's lane. The wait remains there: with `partitioned: false`, for estimates, and during an upgrade | A variant with `partitioned: false`, as an open bug |
| The scan generator's partitions | The form that is used beside older nodes gets a quarter of the seeds, and no test of spilling | Run both forms |
| A server's check of a fetched or scrubbed file | It checks only checksums. Damage still fails it, but not an index or a filter that Baton itself wrote wrongly | Verify the whole file at least once, and test `verify_checksums` by itself |
| The console's test of a chart by numbers | It takes two lines of equal size in either order | An order for ties |

## What came of the last three lists

Somebody who had written neither the checks nor their code went through them.

| Check | What came of it |
|---|---|
| The scan generator's distinct counts and partitions | **Restored.** Each seed that draws general scans runs a second time, with only pairs and joined chunks. All three forms of chunks spill. Nothing failed |
| A server's check of a fetched or scrubbed file | **Restored, at an earlier place.** Ingesters, jobs and loads verify each file whole before it is committed, and checksums then show that it is still that file. A first scrub would have been cheaper, but by then a wrong index has given answers, and the file's inputs are gone. `verify_checksums` has a test of its own, with damage in all five kinds of extent |
| Sums of doubles in a released partial | **Restored where one result is right.** The bits of the 72 released sums are pinned, after each was found in the sample's bytes. Merged with ours, each sum and average must have exactly the bits of one addition and one division. Only the comparison of two builds' own additions keeps its 1e-14 |
| The console's chart | **Restored.** Lines of equal size go by name, and the test sends their rows in the opposite order |
| 304d9395, which nobody else had read | **Confirmed.** Earlier tests add rows without `n`, which rightly make a third line. It leaves them out of the query, and changes no assertion |
| The simulation's promise 6 | **Restored.** An answer is held against the head, unless its broker sent a poll while the query ran. That goes for tables with a key too |
| The simulation's old seeds | **Cannot be restored.** All choices of a run come from one stream, so any change to a role's messages changes the rest of the run, and hundreds have followed that draw. It comes after a seed's faults and features are drawn, so it changed none of those. The tallies in `seeds.rs` are what keeps the coverage |
| `import/tests/loads.rs` | **Restored.** Small numbers, and an object in place of an array, must be rejected rows. The three cells that are no JSON must fail the load, with their line |

The restored promise 6 was at first too strict, and failed about 6% of fresh seeds with outages. A stale answer must have what earlier queries had to have,
and a newcomer's failed query had recorded a head that no witness knew. Queries without a current answer now record the witnessed version, as they did before.

## Joins and statements under faults

The simulation's `clients/joins.rs` joins by look-ups and in stages. Its first client did not wait for answers, and 2 of 24 seeds timed out with every task slot
busy throughout, so analysts now wait. In 384 further seeds no join was wrong. Four were refused in the first 250 ms with "no server is running", so analysts
now start once a server has joined. Seed 802058 once gave an allowed stale answer at 242 ms, which the checker does not excuse. That is not fixed.
The three bugs that `scripts/plant-bugs` has for joins fit the code.

From seed 2,000 on, `life_sequences.py` has statements, loads on the servers, views, signed tokens and joins. Three seeds have run, without a wrong answer.
In 2001, an `INSERT` whose broker died left its load open, so those seeds now have a short `--load-timeout`. In 2002 the script's wait for upkeep did not end, for a reason that is not known.

## A second reading after 0.4.0

The reader had made none of these changes.

| Change | Verdict |
|---|---|
| 0574506e and c6dc66c5 skip a thread that ends while a set-up lists threads | **As strict.** A thread that has ended cannot scan. The set-ups still require that threads of scans were found, and that each was stopped |
| c6dc66c5 and 13da2556 give `epoch_ms` to three tables' times | **As strict.** The rows, instants, queries and demands are the same |
| f78d9f8e has three scripts of inference create their table from `baton infer` | **As strict about the guesses,** and stricter in the one that let any refusal pass. They no longer try these files on a load that creates its own table |
| 6078d5cb gives `--holds events` to two loads of `promise_direct` | **As strict.** The demands on the rows stay, and it adds that the refusal stores nothing. It does follow a change of behaviour: that load once needed no flag |
| `promise_freshness_at_edges` excused a table while a bug was open | **The script no longer names that bug** |
| 282035b4 has `durable_lone_log_prefers_stale_token` send a repeat in place of a new append | **As strict for its bug,** since only a log that accepts the cluster's token can give the first reply again. **It demands less availability:** a restarted log now takes no new events without a coordinator, which is the cost of that commit's fix of a loss |
| dd876b0d has the audit's ledger expect epoch seconds to be rejected | **Stricter.** `table-file.md` says that such a number needs a `format`. None of them may be stored now, both counts must still be exact, and a new batch from 40 years ago keeps the case of very old events. `check-promises 620000 audit-ageing` passes, with all its later steps |
| `clients_abandoned_insert_is_listed_until_settled` in place of `clients_insert_commits_after_its_client_has_looked` | **Not as strict, so both must stay.** The older one follows the advice of 0.4.0, which is only to look, and keeps the coordinator paused until it has looked. The newer one first waits for `sys.queries`, and the coordinator resumes after 1.5 s in any case. It fails on 0.4.0, but it could pass without the broker's fence, and a client that follows 0.4.0 would then store a row twice. It also makes 15 tries and not 30, and counts without waiting for a late commit |

### Changes that have had no second reader

- `together` has no undecided answers any more: see `independent-check.md`. It counts failed queries by their error, and `--without` can leave out three of its parts. `check-promises` leaves out none.
  With its timestamps out of order, the model showed that ids were held for longer than `within` (`keys_late_record_drops_event_beyond_the_window`). The model was not changed to follow.
- `life_sequences` repeats an append under its key after a 503, since a log that it has just restarted may not listen yet. Its wait for upkeep is unchanged:
  since 9b6c47ac a checkpoint without rows counts as one row towards `--seal-rows`, so the wait demands only what Baton does.
- `core_record_under_faults --kafka` reads the topic with `read_committed` at its end. A confirmed row that this reader does not get is printed and leaves the model. No run has met such a row since.
- `relational` fails if DuckDB leaves over 2% of its queries unjudged.

## With the first changes of 0.5.0

These are weaker than they were, and have not been restored:

| Check | What it no longer holds | What would restore it |
|---|---|---|
| `a_refresh_from_live_shards_asks_one_node` | It failed once the pin was overlapped with the read. A refresh whose guessed version missed may now ask twice, in at most 8 of 80. The second request must now be for other ticks than the first | A guess that seldom misses: see [quorum-pins](quorum-pins.md#left-to-try) |
| `damage_is_repaired_or_reported_and_never_taken_for_the_head` | It takes the commits from two reads, since a read returns what it has after 250 ms | A paused clock |
| `scripts/queries/routes.py` | It skips the queries with parameters whose meaning depends on PostgreSQL's dialect | An oracle for that dialect |
| `postgres/dashboards.py` | The filter that Grafana sends is checked for its answer and the cache, but no longer for reading summaries alone | Nothing: its bound is now exact, so it leaves most of its last second out, and that edge needs rows |
| The simulation's `dedupe` | It no longer runs format 10's rule, and its check against a window in the future cannot fail | Seeds with an unfinished upgrade |
| `connect_objects_of_a_folder` | It lacks two scenarios in which brokers die. Its cases were compared with the 37 former scripts only by their descriptions | Comparing them line by line |

These were changed to follow a new rule or to mend the test itself. A second reader compared each with 51b8b753, and did not run them:

| Change | Verdict |
|---|---|
| The `together` audit's model of repeats | **As strict.** It still fixes every record's verdict, now by the two records' own stamps |
| Its search for offsets | **As strict.** A pass forwards and one backwards give the offsets that the list of all paths gave |
| `--overwrite` in `scripts/queries/harness.py` | **As strict.** The oracle replaces the same rows, and the refusal has scripts of its own |
| `keys_disorder_after_a_pause_lets_copy_through` | **Stricter for the new rule,** with a copy at the window's edge and an event a millisecond beyond it. Its former copy, with a new stamp, must now count twice. That is the rule's cost |
| `keys_slower_records_after_a_pause_drop_event` | **As strict for the new rule.** Its copy is now stamped at the window's edge, and the case of the dropped event is unchanged |
| `upgrade_tail_is_rebuilt_by_its_own_decoding` | **As strict.** Its column got a longer name, since a name of one letter no longer reads its other case |
| `connect_other_export_ends_the_watch` | **It is new, and strict:** each of seven loads must keep the later row, and a new export must then load |
| The four `cluster_*hung_server*` scripts | **As strict.** They share one listing of threads, and each still needs a thread to stop |
| 5792257a, in `core_dead_worker_gives_500` and `known_join_waits_for_slow_server` | **As strict.** Only a thread that has ended is passed over. The second script used to stop signalling at such a thread, so its fault is now more complete |
| 9c10375e, in `postgres/dashboards.py` | **Stricter than before it.** It adds the filter that Grafana sends, at three ends, against the rows and for the cache. The table above has what is still missing |

At 440f6bb6 a whole run of CI failed in one script, which read `/proc` for a thread that had ended. Before that its steps had run one by one, on a machine whose host kept 15 to 38% of the cores.
About ten scripts and tests failed at load averages of 200 to 400, and passed when they were run again alone. That points to the load, and proves nothing. `keep_the_common_promises_in_s3` failed so too, and was not run again.
`known_unknown_schema_ids` took 260 of its 300 s on that machine when it was nearly idle, as it did with 0.4.1.

## With live shards by default

Mirrors, families, prefetching and background refreshes were deleted. The next section has a second reader's verdicts.

| Check | What changed |
|---|---|
| The simulation's seeds | All have live shards, so each seed is another run than before. Where a test required answers from a family, a mirror or a prefetched edge, it requires as many from live shards. "Cells and a deletion" became "live rows and a deletion". No seed runs a streamed table without live shards for long |
| "A tenant's answer has used a family", and `a_scan_under_a_row_filter_shares_no_work_with_others` | Went with families. No query shares work with another's scan now |
| `panels_agree_with_the_reference` | Became `cells_agree_with_the_reference`, with the same reference, and now under row filters too. `a_panel_finds_the_same_zeros_and_nans_as_its_own_scan` tested selectors, and went with them |
| `broker_panels_computed_again` | Required that a panel read no row after a pause and a handoff, since its family had read them. It now requires that the cache supplies all but the newest rows, and that no file and no tail is read |
| The audit's `together` | Waits for reads of live shards where it waited for a mirror, and needs them as evidence in place of mirrored bytes and folds |
| The unit tests of `readiness.rs` | A broker no longer waits up to 10 s for mirrors and families, so they require 1.5 s of standing back, where they required 4 and 10 |
| `a_query_that_asks_one_node_makes_one_round_trip_whichever_node_is_slow` | It failed with the seed's new run: one query's scan took 20 ms, of which 12 were a server's first read of the file from its simulated disk. Each broker now asks 16 times before the measured load. The limits, the load and the seed are the same |
| `scripts/plant-bugs` | Ten bugs in deleted code went, and three in margins and in the joint scan came |

## A second reading of the changes since 440f6bb6

It covers every changed or deleted test, script and oracle up to 53f2959a. They were read, and not run. Changes that only add a case or a field, or follow a renamed flag or file, are left out.

| Change | Verdict |
|---|---|
| The simulation's seeds all have live shards | **As strict in its rules, and narrower.** The counts that are required stay. A streamed table without live shards, as before an upgrade's finish, is now left mostly to real processes |
| Live reads as evidence in place of families and mirrors, in the simulation, `together`, `check-periods` and `check-live-periods` | **As strict,** but any refresh gives that evidence. Margins, which replace prefetched edges, are required by the seeds of comparisons and of live shards, and not by the main ones |
| `cells_agree_with_the_reference` | **It was weaker, and is restored** by af9ffb80. It drew no row filter and no list of tenants, though the entry above said so. It still skips scans that can fail |
| The tests of families, mirrors, feeds and motion | **They went with their code** |
| `broker_panels_computed_again` | **Weaker in cost, by design.** A panel may read its new events from a live shard, where it read no row. Answers are judged as before, and it must still read no file and no tail |
| The unit tests of `readiness.rs` | **As strict for what remains.** Standing back must begin at once, and end within 251 ms of its time |
| `a_query_that_asks_one_node_makes_one_round_trip_whichever_node_is_slow` | **As strict for round trips.** But its workload changed after a failure, and it no longer bounds a server's first read of a file |
| `a_refresh_from_live_shards_asks_one_node` | **Stricter.** A second request may not read a tick again |
| `scripts/plant-bugs` | **As strict.** Each removed bug was in deleted code. With `--fit`, all found their place at acc9c500. That the new ones are caught was not checked |
| `check-ticks` takes its variants from the model | **As strict,** while each is written as `BREAK == N` or `BREAK != N` |
| `connect_correction_hides_late_events` | **Stricter against losses.** A second run of one correction must now be refused, which is a change of behaviour |
| `connect_correction_hides_unwatched_rows` | **As strict.** Its fixed half moved to the script above, where a refusal is required |
| `input_repeated_events_count_twice` | **Stricter.** Lost ids must be rebuilt, and the stop is still required where they cannot be |
| `ops_long_grace_fills_etcd` | **As strict.** It waits 60 s once, where it waited 12 s after each write until etcd was full. It goes by the allocated size, which etcd's quota counts, so the warning is due sooner |
| `a_broker_falls_ill` sends 40 queries a second for two panels, where it sent 10 | **Narrower, by a new rule.** A starved broker is no longer judged beside peers with under 10 queries a second. Its limits are unchanged |
| `--overwrite` in the audit's `awkward_files` | **As strict.** Only a repeat has it, and the rows must still be as before |
| 1f77485f orders files by the versions in their names | **As strict.** It restores the order by age that the audit's faults and a test of long queries had before names began with random digits |
| The fleet's balancer repeats a query whose broker closed the connection without a reply | **More lenient.** A killed broker's queries in flight now count as slow, and no longer as failed. The fleet's guide says so |

`promise_live_path` now ends a storm's drain after its other faults. That change is the reader's own, and has had no second reader.

### New tests whose limits were set from their first results

These have had no second reader. Each limit was moved before the test's first commit, so each shows today's behaviour and not its aim.

| Test | First draft | Now |
|---|---|---|
| `overload_scripts.rs`: refreshes' p99 beside dear queries | 250 ms | 400 ms |
| The share of the capacity that is answered | 90% | 80% |
| The seconds in which a lagging ingester's events are late | 15 | 25 |
| `storms/shards.rs`: bytes moved after a loss, for each lost byte | 2 | 3. Its bounds on the balance were also set from its results |

`ops_restore_replays_discarded_events` could not tell its result once, at 73e0d9f2 and a load average of 170, since no leading coordinator answered. It has passed since, and the cause was not found.

1f77485f has shown that the audits at 520e5873 damaged random files, where they mean the newest. The comparison of `divergence.rs` gained a case and a parameter, and lost none.

## A restart's bytes, against the promise of a 127th

`ops_restart_reads_the_whole_topic_again` allowed 16 MB for a partition of 60 batches of 1 MB. No client can meet that and see every changed run of a 127th, which the guide promises ([why](restarts-and-kafka.md#the-landmarks)).
The limit of 16 MB now holds for batches of 16 KiB. **For batches of 1 MB it is more lenient,** at 76 MB, where 0.4.1 read over 200. `known_kafka_rewritten_under_a_kept_offset` is new, and holds the promise.

## A third reading of the last two batches

The reader had written none of these tests. The changes in the second table are the reader's own.

| Check | Verdict |
|---|---|
| `damage_is_repaired_or_reported_and_never_taken_for_the_head` | **Restored.** It has a paused clock, and requires both commits from one read again |
| `a_refresh_from_live_shards_asks_one_node` | **Weaker than at first, by design.** A missed guess costs a second request, which is bounded and may repeat no tick. Only giving up the overlapped pin would restore it |
| `scripts/queries/routes.py` | **Still weaker, in one corner.** A query is skipped only if it has parameters and also PostgreSQL's numbers. A view cannot have parameters, and no oracle has that dialect with Baton's functions |
| `postgres/dashboards.py` | **Cannot be restored.** The former demand needed a rounded bound, which gave wrong answers |
| The simulation's `dedupe` under format 10 | **Still missing there.** `promise_live_path.py --upgrade-from` judges that rule on real processes, with repeats on which both rules agree |
| `connect_objects_of_a_folder` without dying brokers | **As strict.** Both scenarios lost a comparison of rows that a driver held in memory. `check_folders` now refuses by names before any part runs, so no driver holds anything. The other 35 scripts were not compared again |
| `a_query_that_asks_one_node_makes_one_round_trip_whichever_node_is_slow` | **As strict for its claim.** The queries before the load only fill a server's memory. No test bounds a first read from disk, and no document promises one |
| `broker_panels_computed_again`, `a_broker_falls_ill`, the fleet's balancer | **The second reading stands.** Each follows a rule that the manual states, and none excuses a wrong answer |
| The three limits of `overload_scripts.rs`, and those of `storms/shards.rs` | **They guard against regressions, and show no aim.** They replaced no stricter test. The parts that are promises have no slack: no query fails, no partition moves, and events are under 15 s late |
| The order in which `promise_live_path` ends a storm's faults | **As strict.** Every fault still overlaps the others for its whole time. Only the end of a drain no longer falls into an outage of the catalog, where the script hung |

| Test | What came of it |
|---|---|
| `keys_rebuild_of_ids_misses_stamps` | It failed in one of two runs at a load average of 70. Its query came 1.7 s after the restart, before the lost checkpoint was rebuilt, and got `missing_data`, which is the promised error. It now judges the first answer, and **fails** if none comes in 60 s, where it could not tell |
| `known_unknown_schema_ids` | The script is unchanged. Baton asked twice for every unknown id, although an answer that is asked for a second after the record's arrival is final. It now makes 20,684 requests for 40,004, and the wait fell from 56 to 30 s, in one run each |
| `ops_restore_replays_discarded_events` | **The cause is still not found,** and the script is unchanged. It passed 21 runs at the lowest priority, up to six at once on one core of a full machine. The failed run's logs are gone |
| The simulation's model of repeats | A record that a skip reads again no longer counts as a copy that has come in time. [The reason](disasters.md#a-lost-part-of-deep-storage) is with its seed. For a record's first reading nothing changes |
| The guard in `plan_by_border` | `live_late_events_hide_rolled_up_days` requires `rows_gone` while shards seal late events of rolled-up days. `Update::is_live` has a second guard, so only the loss of both shows |

## The load beside hiccups

`a_part_of_the_nodes_fails_under_load` failed for one seed, and its load beside the hiccups was then lowered from 45% to 35% of the healthy capacity, for each kind of query. **That is weaker.**
The former load was about 103% of what remains, and the aim is for 80%. Its assertion and seeds are the same, the load beside a cut is as it was, and it still fails without the repeats. [The entry on overload](overload-and-sick-nodes.md#one-full-node-is-no-overload) has the figures.

## New tests that were changed after they had failed

The [independent check](check-of-corrections.md#the-tests-that-changed) has read the older tests that changed. These changes to new tests came after a failure, and are listed because the reader may doubt them.

| Test | The change | A second reader's verdict |
|---|---|---|
| `_live_path_judge.py` | A deletion may spare the events of a tick in its own commit, in at most a tenth of the deletions | **More lenient, and right.** No version before the deletion has those events. Only one of the two cases was confirmed in the leader's log |
| `viewers_share_the_partials_of_runs` | Its counting was rewritten | None |
| The simulation's count of reads of a stream's files | Its limit went from 1.25 to 1.75 for each file | None |
| `slow_pushes_cost_only_freshness` | It got a longer grace. The stall that it had shown was mended, and has its own script | None |
| `usage_is_exact_through_restarts`, and a unit test of `cpu_usage` | They allow for the CPU time of waking and of idle nodes | None |

`keys_rebuild_of_ids_misses_stamps` now judges the first answer, and has had no second reader either.
