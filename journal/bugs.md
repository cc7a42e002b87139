# Bugs, and what found them

## Segments

- **Release builds rejected every JSON event**, through a miscompilation in rustc 1.95. Found by the first timing run; see
  [segment-format.md](segment-format.md#what-went-wrong). `scripts/find-miscompiled` has found no other case in our crates, and finds one that is planted.
- **Half a surrogate pair in an ignored field rejected its event.** Found by the differential test against serde_json.
- **Asking for a constant column's zone bounds panicked.** Found by the generated scans.

## Storage and the log

- **A writer could fill a hole in the middle of the file sequence**, where both files of a commit had been deleted, and be told
  that it had won. Found by the test that damages each copy in each way. Writers now look one position ahead, as readers do.
- **A damaged snapshot of the built-in log stayed the newest by name**, so the log would have been lost again at every start.
  Found by reading the recovery while writing the damage test; it has a test of its own now.

## SQL

See [pushdown.md](pushdown.md#what-went-wrong).

- **`ORDER BY` put a computed -0.0 before 0.0 at the broker, though they are equal.** Found by the generated queries.
- **A sum in two steps reported an overflow that the total did not have.** Found by running every case with and without pushdown.
- **Chained `WITH` queries ran the broker out of memory while being planned.** Found by the hostile queries.

### Found by asking DuckDB too

Our generated tests compare a query with and without pushdown, so they cannot see a fault in DataFusion's own planning. We asked DuckDB and a
cluster some 1,700 generated queries, and 360 written ones aimed at nulls, subqueries, joins and windows. No scan was wrong, but these were, without a word.
The remedies are in `sql/src/optimizer/pitfalls.rs`, and the tests in `sql/tests/sql/cases`. After them, 8,000 more generated queries, over summaries, tails, deletions and
time zones, gave no difference. The comparing scripts were throwaways, and are not in the repository.

- **A condition above a total emptied it instead of removing it**, if it named no column. `SELECT 'all', COUNT(*) ... UNION ALL ...`, filtered by
  another label, had a false row `all, 0`; so had `WHERE 1 = 0` through the plan cache. Conditions now stay above totals.
- **`EXCEPT ALL` and `INTERSECT ALL` did not count copies.** Refused.
- **An outer join with `USING` gave one side's column, though that was null**; under `*`, that of the side whose name sorts first. Refused.
- **`TABLESAMPLE` was passed over, `2 ^ 3` was 1, and `x / 1_000` was `x / 1`** with an alias. Refused, as is `DISTINCT ON`, which panicked.
- **`STDDEV` over a moving frame could be NaN** where it is 0.
- **A moving sum of doubles kept the rounding error of values that had left its frame**, and was NaN for good after an infinity. So did averages and variances.
  We first only documented it. Frames are now a queue of two stacks, which never subtracts (`sql/src/functions/moving.rs`); that also ended the NaN above.
- **`LAG(n, 1, 0.5)` gave 0** for a long `n`. The value now takes the wider type.
- **A *computed* -0.0 differed from 0.0** in a window's keys, and in a `COUNT(DISTINCT)` at the broker.

A second comparison with DuckDB, of some 22,000 generated window queries and 700 group-bys in shares, found these:

- **A NaN that the broker computed was the least of all numbers**, though in a scan it is the greatest: `SUM(x) / SUM(x) < 0` held for groups that sum to zero. And
  **`NULLIF(x * -1, 0)` was not null.** We had been mending DataFusion's uses of doubles one at a time, which was the wrong end. Each computed double is now
  made canonical where it arises (`sql/src/functions/canonical.rs`), and those mends are gone.
- **`STRING_AGG` over a window came out backwards** if another window had the opposite order, since DataFusion then saves a sort.
- **A `RANGE` bound that overflowed took in the rows with null keys.** It is now computed in 128 bits.
- `LAG(x, NULL)`, `LAG(x, 0) IGNORE NULLS`, `NTH_VALUE(x, -1)` and a `RANGE` of time without a unit each had a meaning of their own. Refused.

`scripts/check-queries` now keeps such a comparison in the repository ([generated-queries.md](generated-queries.md)). It and [a comparison with Druid](druid-sql.md) found this:

- **A comparison of tuples took a null for a value,** so `(status, cost) <= (404, 0)` held for a row without a status. DataFusion compares structs. Tuples are now compared member by member.

## Commands and routes

- **A node that was forgotten just after it stopped joined again**, no longer draining, because its last heartbeat still
  counted as fresh. Found by the test that drains, stops and forgets a server. Forgetting now waits out that second.
- **A token that had just been replaced got 403 in place of 401**, when the broker learned of it only as the query pinned.
  Found by the row filter's test. No row was shown.
- **A change that was repeated after the floor had passed its stamp got a 409**, which promises that nothing happened,
  though the first copy may have been committed. Found by reading the errors against docs/reference/api.md. It is now an unknown outcome.

## Long runs

- **Nodes' memory only ever grew.** Each stall started blocking threads that never ended, each with its own heap. Found by the
  30-minute benchmark; see [levelling-off.md](levelling-off.md#memory), which also has two problems that are still open.

## Found by the simulation

Seeds are those of the code just before each fix. [simulation.md](simulation.md) has the context.

- **A server kept a file that was in no inventory**, until its next start, when the write that made it had an unknown outcome.
  Seeds 41, 111, 119 and 173: the disks did not come to hold exactly the catalog's files. Such files are now checked again, and
  kept or deleted.
- **A deposed coordinator's task spun without yielding.** It retried a commit that failed at once, and was polled before the
  signal that ends it. Tokio's own budget would have broken the loop; the simulation has none, and hung. Found with `perf`.
- **A damaged seal behind a good one blocked a partition's handoffs for ever.** The coordinator handed off eight seals or none, and
  ingesters checked only the first. Seeds 2487 and 2750 did not settle; in 9187 memory filled and events stayed invisible. Now a failed
  handoff tries the first seal alone, and the scrub takes all seals in turn (the black-box check found that it did not).
- **A skip could go back in the log, and count events twice.** `baton table skip` took `saved` from the catalog and `resume` from
  a report of an earlier stop. Seeds 6196 and 6643, whose operator did the same. A stop now says where it happened, and a skip must name that.
- **The built-in log could lose acknowledged events.** Killed between a group's write and its sync, started again, killed between its
  snapshot's write and that sync, and then a loss of power that kept the snapshot and took the group: the producer's retry was
  acknowledged from the snapshot's receipt. The partition stopped and said so. Seed 1067588, one in 100,000. Recovery now makes the last
  group durable first.
- **The last good copy of a segment was released.** Its original in deep storage was damaged. A server acknowledged a hold from an old copy
  of its own, without looking at deep storage, and then lost that copy to an earlier release, most likely one whose deletion it had given up
  waiting for on a hung disk. The other holders were drained. Answers named the loss. Seed 2021339, one in 100,000. Such a hold now checks and
  restores deep storage too, and a deletion keeps its file's lock until the disk answers.
- **A table's first seal could not be written again from a topic that starts above offset 0.** The seal spans the offsets that were skipped at the
  start, and the repair gave up when the log did not have those. Answers named the loss. Seed 710060070, one in 100,000. The repair now reads on past a gap.
- **A deposed coordinator had restarted servers delete their copies of newer files.** It could not read the catalog for 27 s, and both holders restarted
  meanwhile and so forgot the newest epoch. Two of those files were damaged in deep storage too, so rows were lost; answers named the loss. Seed 710099547,
  one in 100,000. That the servers obeyed its release is inferred from what they lacked afterwards. A leader now confirms its term against the head before
  it releases anything.
- **A release undid a hold that had overtaken it.** A server confirmed a seal, deleted it on an older order, and was committed as its only holder. The original had
  been destroyed meanwhile, so rows were lost; answers named the loss. Seed 720036233, one in 100,000. Holds and releases now carry the turn in which they were decided.
  Our first explanation, a copy that was never synced, made the seed pass too, but only by changing its run: tracing the file's writes showed the deletion. That hole was real
  all the same, and is closed. In the same run another server released a spare copy that was by then the last good one.
  That, and releases from before a restart, are in [last-copy.md](last-copy.md).
- **An ingester whose memory was full read its backlog in spurts**, one memory's worth every three seconds, because it kept handed-off rows for late queries.
  Seeds 730000319 and 730007723 were still over 40 s behind, 15 s after their faults. It now drops those rows when they hold up reading. Since any change
  shifts a seed's run, we turned the fix on only from the moment that the faults end: the logs are the same until then, and both catch up within 6 s.
- In the simulation itself: **seed 710026727 killed a partition's leader, and made deep storage unreadable, 1 ms after a checkpoint's commit.** The follower
  could not have fetched it, and the query rightly named the missing time. The kill is still immediate, but deep storage now lasts until the newest checkpoint is 100 ms old.
- In the simulation itself: **seed 1077585 destroyed the last good copy of a seal** whose handoff was under way. Answers named the loss.
  A file of a tail is now spared if a fault has taken a server's copy of it.

## Found on separate machines

- **An unreadable snapshot of the catalog was tried for ever**, where a damaged one gave way to the one before. Seen when the tests' S3
  server answered 500 for every object after a loss of power; see [separate-machines.md](separate-machines.md).

## The coordinator

- **A change that was sent again was acknowledged with a later version than its own**, after a lost reply or a change of leader.
  Answers showed it "too early", and a replacement's version would not have undone it. Found by the black-box check. The catalog
  now keeps the version with each request's id.
- **Jobs failed with "its copy is damaged"** on separate machines. The likely cause, reproduced in a test: balancing moved an input
  off the server, which was told to delete it while the job read it. Such releases now wait.
- **A standby deposed a working leader when its zone came back**, on a standstill of the catalog that was only its own. Found in the
  logs of the [run on a hundred machines](scale-out.md).
- **Balancing stopped halfway** when a returning server was refilled. Found by the cluster test of a lost server.
- **Sampling servers with a fixed stride** left disks uneven at 1,000 servers, and some survivors out of a repair at 120. Found
  by the storms at full size.
- **An oversized zone was not evened out within itself.** Found by the storm test of unequal zones.

[placement.md](placement.md#what-went-wrong) has the figures.

## Found by reading the finished code

- **A refused request could succeed later.** Only requests that were carried out were remembered, so a delayed copy of a refused
  one was judged afresh: a replacement that was told "409, nothing changed" could still replace. A refusal is now committed before it is told.
  Tested in `coordinator/tests/cluster`, and the simulation holds every refusal against the commits.
- **`baton load` said both "may yet take effect" and "nothing was loaded".** The first was the broker's word on one request, and is now left out.
- **A lost file of a tail blocked its partition's handoffs for ever.** `baton table give-up` is the way out; see [damage.md](damage.md#giving-up).
- **Eight lost files kept an ingester from fetching any older one**, since it tried the newest eight again and again. Lost files now come last.
  The test of `give-up` loses ten in a row.
- **After a restore, a new table got the events of one that the restore had undone.** It was given the same id, under which the built-in log still had them.
  Found by rehearsing docs/guides/catalog.md; `commands/up.rs` now does. Ids after the first leap by 32 random bits.
- **Nothing was deleted if no leader lasted for the grace period**, as the timers belonged to a term; see [garbage.md](garbage.md).
- **A job was abandoned after 1.5 s of its server's silence**, however long it had run. It now waits for as long as it has worked, or until
  the server counts as lost. Both are tested in `coordinator/tests/cluster`.

## Found by fuzzing

[docs/development/fuzzing.md](../docs/development/fuzzing.md) says what was run. Segments, partials, events, table files and native queries gave nothing.
The catalog had trusted whatever had a good checksum; its tests are in `catalog/tests/hostile.rs`.

- **A snapshot's map could claim any amount of memory.** `imbl` reserves the length that it is told, and postcard checks that
  against the input for lists, but not for maps. Found within a second.
- **Sizes and counters in a commit or snapshot overflowed**, in the timeline's totals, a summary's cost, and the count of nodes. Release
  builds would have wrapped. Files now have a greatest size. While there, we made snapshots prove that their tails tile, that their
  parts are a forest, and that their tables are valid.
- **A nested filter overflowed the stack while being decoded**, at one byte a level. The fuzzer missed it, and we saw it while writing
  the target; a mutation that inserts a run of one tag was added. Filters and expressions now decode to 1,024 levels.
- **Within that bound, nested lists reserved a gigabyte**, a megabyte at each level. Found by the fuzzer after that fix.
- **A query of 4,500 `OR`s killed the broker.** We balance such chains, DataFusion makes them deep again, and the condition was then
  bound on an ordinary stack. The fuzzer missed it: a test with 1,000 overflowed in an unoptimised build, and we tried more on a cluster.
- **Chained `WITH` queries pushed down an expression 1,330 levels deep**, far past the bound of 200 on each. Found by hand, when
  checking that SQL keeps within the decoder's new bound.

## Found by the second independent check

- **A server's scan panicked when its mapped file was overwritten under it**, four times in all. A code or a dictionary's offset had left its bounds, which
  are checked only at a column's first use, and a table's bounds check caught it. No client noticed: whatever a scan gives is thrown away
  if a file has changed meanwhile (`server/src/answer.rs`). But damage was logged and counted as a bug, which fires an alert and fails the audit.
  **The bounds check still fails**; see [damage.md](damage.md) for what checking every scan would cost. What changed is who judges it: the panic is handed to
  the server (`types/src/panics.rs`), which calls it damage if one of that scan's own files has changed, and otherwise raises it again.
  A review found that one whose query had already ended was then lost without a trace, so each is also a warning and has a counter of its own.

## Found by repeating the independent check

- **An answer went backwards, and an acknowledged deletion came undone**, on a broker that had not yet read the newest commit when that
  commit's second file was deleted. Only with the catalog in files. Seed 851903; see [file-sequence.md](file-sequence.md).
- **A damaged file of a tail stayed damaged for over a minute** while no server was up. Seed 482465. The scrub's cursor could chase a growing
  tail and never start again; that is from reading the code, and is the likely cause. A pass now has a fixed end. No answer was wrong.
- **A bit flipped in a file's 64 bytes of padding was never noticed**, so never repaired. It changes no answer. Seed 923999. Opening a file now
  checks them.

## Found while making planning cheaper

- **`GROUP BY l, 2`, naming one key twice, shifted the scan's columns by one** once plain queries skipped most optimiser rules (b3ac6c5, fixed in
  aad503d, which landed with it). Seed 578 of the generated SQL, where it was a type error; with columns of one type it could have been a wrong answer.

## Found at 600,000 events/s

- **Ingestion from the built-in log never caught up once it was behind.** Each reader read every partition's events to get its own. No answer was
  wrong, but visibility grew without bound. Found by a mixed run at the full rate; see [density.md](density.md).

## A split top-N refused because its own sample was too large

Found by a review of the audit, which had been changed to excuse every `too_large` from its small broker and so hid it. To choose where
shares begin, a split scan samples 16,000 groups within a quarter of `--node-memory`. At a few MiB that sample did not fit, and its
refusal became the query's. It now falls back on shares by hash. No answer was wrong.

## Found with nodes that are ill but answer pings

The first two are from reading the broker while writing the test kit's proxy; `end_to_end/illness.rs` now has the first.

- **A node that answered pings but not scans held a query until its deadline**, if it was the last holder or the request was large. Neither was ever hedged.
- **A node that refused a light scan as overload failed the query**, though the other holder had room.
- **A refusal was reported as missing data** when a hedge had meanwhile found no other source. This came with the first fix. Found on one server with
  more data than memory, where 19 queries got 503 instead of 429.

## A node that could not reach deep storage was still given work that needs it

Found by the [run on 183 machines](scale-out.md#faults), where a zone stayed cut off from one store after a partition. A paused ingester's partition went to a
follower there, and 467 queries failed, nearly all at their deadline. No answer was wrong. Fixed; see [cut-off.md](cut-off.md).

## Found around `HAVING` over very many groups

- **A group-by with `HAVING` was refused as too large**, however small its result. Found by the audit, seed 204; see [having.md](having.md).
- **A window's input was not counted against `--query-memory`.** Above a cross join, `SUM(x) OVER ()` could take all of a broker's memory. Found by asking which
  operators could keep a scan that arrives in shares, and trying each: this one took 2.7 GiB.
- **A native query with `"intervals": []` read all time**, because empty lists were dropped as unset. That was a wrong answer: Druid matches nothing. Found by a review.

## Unrelated crashes set a job aside for ten minutes

Found by seed 7100141 of the simulation, in which the cluster did not settle. A job is set aside for ever longer if servers keep dying under it, but deaths were counted by
segment, whatever the job. Four random kills during different kinds of job on the same segments added up. They are now counted for each kind apart.

That mended the case and not its class: seed 8001467 failed in the same way, with four broken connections during merges and no server dead. A job now waits only 10 s if the
same process is heard again. Four real kills during jobs of one kind still cost ten minutes, since nothing tells them from a job that kills its server. No answer was wrong.

## A long query could lose the last good copy of a file

Found by seed 2000157. A file was damaged in deep storage and then compacted away. Its holders deleted their copies without a look at the original, as they do for garbage, and a long
query whose lease still covered the file failed as unavailable. Files that a running long query may read are now released like those in use: only once deep storage has a good copy.

## A native query formatted the wrong time

Found by reading. The extraction `timeFormat` checked that its column was `__time` by a prefix of the generated SQL. Once tables could have further timestamps and dates, those passed the
check too, and the query formatted `__time` in their place. That was a wrong answer, in no release. The value now carries its column.

## One partition starved another while memory was full

Found by seed 900067, in which a backlog took over 15 s to be read after the faults had stopped. A partition that found the ingester's memory full looked again after 200 ms, while one
that had just read looked at once, and so took all the room that handoffs freed. The pause is now 20 ms, or a millisecond for each partition. The seed failed in 3 of 32 runs before, and in none
of 96 after. Partitions still do not queue for room, which would be the fair way.

**That seed does not give the same run each time**, which is a fault of its own and is not fixed. Other seeds with mirrors may not either. We suspect the order in which tokio wakes several
tasks that wait on one `watch` channel, as brokers now do for a partition's next checkpoint. The test that runs are repeatable covers only the seeds 0 to 11.

## How far the fuzzers ran

| Target | What is done with an input | Inputs in 10 minutes | Accepted |
|---|---|--:|--:|
| `segment` | A checkpoint, raw file or summary is opened, scanned, described, verified and merged | 617,000 | 36% |
| `partial` | Decoded, merged both ways, and finished | 4,896,000 | 25% |
| `commit` | Decoded and applied; then planned over, after each of the later commits of a history with every op | 959,000 | 51% |
| `snapshot` | Decoded; then the same | 1,598,000 in the last 6.5 | 49% |
| `event` | Parsed between valid events, written and verified | 2,033,000 | 20% |
| `table` | Validated, stored and read back; its rows and summaries are written | 1,020,000 | 10% |
| `sql` | Planned and run over a segment, with and without the plan cache and estimates | 217,000 | 27% |
| `native` | Sent to a cluster. A 500, a broken reply or a dead broker is a failure; its memory is not capped | 367,000 | 20% |

Each ran as one process on a busy machine, and got about half a core. `snapshot` found a fault after 3.5 minutes, and ran
6.5 more after the fix. The journal lists [what they found](bugs.md#found-by-fuzzing).

The targets `json`, `avro` and `protobuf` decode a mutated record between valid ones, for a table that explodes, computes and
filters. They check that the outcome for one record never depends on its neighbours. Each ran for an hour with `--seed 1` and found
nothing, in 22, 13 and 35 million inputs, of which about a third were accepted. The hour was repeated after the decoders had been
made faster, with the same result. `schema` compiles a mutated Avro or Protobuf schema and reads records by it. It found
[one that took minutes](decoders.md#what-hostile-input-found).
