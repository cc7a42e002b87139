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
