# The journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses. Start with the first.

| | |
|---|---|
| **The whole** | |
| [the-job](the-job.md) | The job, the number, the target, and why one catalog version decides |
| [baseline](baseline.md) | The commit that later work is measured against |
| [comparisons](measurements/comparisons.md), [growth](measurements/growth.md), [estimates](measurements/estimates.md), [other-schemas](measurements/other-schemas.md), [four-mixes](measurements/four-mixes.md), [first-changes-of-0.5.0](measurements/first-changes-of-0.5.0.md), [adx-with-live-shards](measurements/adx-with-live-shards.md), [reports-by-fingerprints](measurements/reports-by-fingerprints.md), [sizing](measurements/sizing.md), [earlier-figures](measurements/earlier-figures.md) | Every run behind [the current figures](../docs/performance.md), the earlier ones, and their commands |
| **Getting events in** | |
| [inference](inference.md) | From a file or a topic to a table: how much is read, `NA`, and one implementation for the console and the command |
| [lake](lake.md) | Loads from S3 on the servers, objects that are loaded once, Iceberg, and `LOOKUP` |
| [objects-of-a-folder](objects-of-a-folder.md) | Why a load stops when its folder has lost objects, and no longer compares rows |
| [exports-and-replacements](exports-and-replacements.md) | Why a table remembers its exports, and refuses a replacement that would hide later rows |
| [unclear-files](unclear-files.md) | Four rules in place of guesses: decimal signs, CSV's header, pandas' metadata, and names of one letter |
| [unread-fields](unread-fields.md) | How the fields of a stream that no column takes are counted, and what that costs |
| [console-repeats](console-repeats.md) | Why the console runs no statement while another is in doubt, and ignores second clicks |
| [loads](loads.md) | A load obeys its table or refuses: units, bare numbers, exports, and names that differ by case |
| [logs](logs.md) | Kafka, and the built-in log |
| [decoders](decoders.md) | JSON, Avro and Protobuf: our parser against four crates (a595bc3 has them), each format's speed, and hostile schemas |
| [diverged-logs](diverged-logs.md) | Noticing that Kafka no longer has what was read, and finding where; dead brokers |
| [restarts-and-kafka](restarts-and-kafka.md) | What a restart reads again, and reading from a replica |
| [freshness](freshness.md) | Telling a stalled table from a quiet one: who vouches for an answer, and what that costs |
| [kafka-quotas](kafka-quotas.md) | Reading, and verifying the log, under a quota |
| [tail](tail.md) | An ingester's memory, and the checkpoint interval |
| [placing-by-shard](placing-by-shard.md) | Cutting files by the tenant's hash, and keeping each shard on few servers, against spreading them with extra copies |
| [ingestion-costs](ingestion-costs.md) | Where an event's CPU time goes: bundles that nobody reads, sparse columns, one hot partition, and creating tables |
| [bytes-of-an-event](bytes-of-an-event.md) | What an event moves between machines: followers, files that their writer keeps, merges, slow pushes, and what is left of the old live path |
| [ticks](ticks.md) | One numbered commit for all of an ingester's partitions, slices by tenant, and what a range of ticks means |
| [tail-pressure](tail-pressure.md) | Which rows are sealed when that memory is short |
| [requests](requests.md) | Hundreds of thin tables: packs of checkpoints, merges in the tail, and shared Kafka clients |
| [density](density.md) | What made 600,000 events/s on one machine dear: inputs, early summaries, the log; bursts of queries |
| [segment-format](segment-format.md) | Our own format against Parquet |
| [compression](compression.md) | Strings as symbols, ids or compressed pages (e74c874 has each design); runs, tables and lines in blocks; searches that skip |
| **Keeping them** | |
| [file-sequence](file-sequence.md) | The catalog's commits in files and in etcd, and trimming |
| [quorum-pins](quorum-pins.md) | Reading while a majority of three confirms the version, against either half alone |
| [pinning](pinning.md) | Answering without etcd, what a look at the head costs, and the table of faults |
| [election](election.md) | Who leads, and who is taken for dead |
| [placement](placement.md) | Each part on its own against placement groups; storms |
| [summary-forest](summary-forest.md) | What a summary covers, and how history changes |
| [samples](samples.md) | Draws, where each level of a sample is kept, and what that costs |
| [tuning-mechanisms](tuning-mechanisms.md) | General summaries, changes that cost only themselves, and an index against a second copy |
| [compaction-policy](compaction-policy.md) | Which files are merged, and when |
| [encoding](encoding.md) | What a row costs from the log to its summaries, in CPU and in bytes written |
| [bytes](bytes.md) | Checkpoints, seals, merges and buffers bounded in bytes |
| [adx-regression](adx-regression.md) | What bounds, checks and compression cost the tidy workload, and how much was won back |
| [levelling-off](levelling-off.md) | What grows over time, and the target after 18 months |
| [cold-reads](cold-reads.md) | Old rows in deep storage alone: whole columns, pages or row groups |
| [garbage](garbage.md), [damage](damage.md) | Deleting files, and mending them |
| [names-and-listings](names-and-listings.md) | Keeping within the limits of S3 and etcd: files' names, listing millions of files, and etcd's quota |
| [disasters](disasters.md) | A lost etcd, a lost note, a lost part of deep storage, and a restore after added partitions |
| [paged-reads](paged-reads.md) | More data than memory: reading and checking only the pages that a scan needs, from a disk or a store. Mapped files against a pool (64f3666b has that) |
| [rot](rot.md) | Bits that rot after their check: jobs check copies, and scans check what they have read |
| [row-filters](row-filters.md) | What a user with a row filter wrote runs on copies of that user's own rows |
| [tenants](tenants.md) | Most of it runs in place instead, and finds its constants among the user's own rows |
| [erasure](erasure.md) | How a deletion comes to cost only what it touches |
| [wall-clock](wall-clock.md) | Every use of the wall clock, and what each deletion goes by instead |
| [expiry](expiry.md) | Which time retention believes, how expiry is undone, and events that are too old |
| [roll-up](roll-up.md) | Raw rows that go before their summaries: closed days, and leaves that are originals |
| [one-meaning](one-meaning.md) | Reading a rolled-up summary after its text has changed its meaning |
| [identity](identity.md) | Which cluster a deep storage belongs to, restores, and what a store must do |
| [last-copy](last-copy.md) | Why a server looks at the original before it deletes a copy |
| [returns](returns.md) | A broker that comes back with old state, and ingestion that catches up |
| [cut-off](cut-off.md) | Nodes that reach everybody but deep storage |
| **Answering** | |
| [functions](functions.md) | Scalar functions where the data is, once for each value |
| [sql-types](sql-types.md) | Dates, intervals and JSON scalars as types; calendar days; pinned expressions |
| [fine-times](fine-times.md), [literals](literals.md) | Rules in place of guesses: digits below a millisecond in an `INSERT`; parameters, numbers in quotes, and the wrong answers that have no rule |
| [postgres-numbers](postgres-numbers.md), [json-scalars](json-scalars.md) | Quotients of sums and of `EXTRACT` as PostgreSQL has them; one order for `JSON_VALUE`, and why its arithmetic stays |
| [pushdown](pushdown.md), [plan-cache](plan-cache.md) | From SQL to scans, and how not to plan twice |
| [arrays-and-json](arrays-and-json.md) | Arrays and JSON as canonical text, and frequent paths as columns; 0d8a2ca casts longs to strings in the scan instead of storing both |
| [joins](joins.md) | Aggregating below a join, keys as filters, and small joins without a worker process |
| [large-joins](large-joins.md) | Joins and windows by partition on the servers: sending no plans, spilling, and what a lost node costs |
| [lookups](lookups.md) | Looking a join's keys up inside the scan, against grouping by them, and distinct counts in bitmaps |
| [tools-cliffs](tools-cliffs.md) | The charts that tools write: subqueries that run first, "Others", changing dimensions, long conditions, late pages, and exact sums in summaries |
| [small-operators](small-operators.md) | Compiled steps in place of DataFusion's operators above a panel's scans |
| [funnels](funnels.md) | `FUNNEL`, and the first row of each key, as aggregates in the scan |
| [everyday-sql](everyday-sql.md) | Local times, series, and whose functions to use |
| [mergeable-states](mergeable-states.md) | Variances, `LATEST` and percentiles without sending rows |
| [stored-sketches](stored-sketches.md) | Druid's theta sketches and HLLs in columns and summaries, beside intersections that stay exact |
| [subqueries](subqueries.md) | `IN`, `EXISTS`, `ANY` and `ALL` in linear time |
| [runaway-queries](runaway-queries.md) | Stopping a query on a broker: budgets that operators check, against a process that can be killed |
| [clients](clients.md) | Druid's native queries and PostgreSQL's protocol, and what a real Druid answered |
| [pg-catalog](pg-catalog.md) | Answering PostgreSQL's tools: a crate for DataFusion against a translation for SQLite |
| [time-zones](time-zones.md) | Newer rules of time zones, and what becomes of all that was stored under the old ones |
| [druid-sql](druid-sql.md) | Druid's SQL reference function by function: what was followed, and what was not |
| [sliding-windows](sliding-windows.md) | Partials cached on brokers against data nodes |
| [quantile-sketches](quantile-sketches.md) | A bound on the value against a bound on the rank: q-digest, KLL, t-digest and hashed samples |
| [kernels](kernels.md), [selective-scans](selective-scans.md), [aggregate-kernels](aggregate-kernels.md), [fused-aggregates](fused-aggregates.md), [string-functions](string-functions.md), [searching-symbols](searching-symbols.md), [scheduling](scheduling.md) | From packed blocks to groups, and who runs first |
| [scan-bounds](scan-bounds.md) | Rows that cost megabytes or seconds, and scans that kill nodes |
| [changing-tables](changing-tables.md) | Renaming, widening and dropping columns without a rewrite, and replaying rejected events |
| [sharing](sharing.md) | Limits for each user across the cluster, and traces |
| [signed-tokens](signed-tokens.md) | Claims stay out of plans, and keys are in the catalog |
| [usage](usage.md) | What each tenant and each panel costs: one meter on all nodes, and sums that fit a bound without any commit |
| [door](door.md) | Fair shares and shedding by queueing delay, and what a refusal costs |
| [overload](overload.md) | Who is refused when analysts want more than the cores can do |
| [overload-and-sick-nodes](overload-and-sick-nodes.md) | Hedges when everybody is slow, ingestion first in deep storage, reads that wait on brokers, and nodes that are far worse than their peers |
| [analysts-on-a-cluster](analysts-on-a-cluster.md) | What an estimate may read, exact extremes beside it, and keeping its pieces out of the way of refreshes |
| [choosing-samples](choosing-samples.md) | The orders, weights and steps of samples, chosen from the estimates that are asked for |
| [clustering](clustering.md) | One copy of the rows that serves filters on any of several columns |
| [tuning](tuning.md), [advise](advise.md) | A table that tunes itself from a log of its queries, and the advice that came before |
| [many-groups](many-groups.md) | Exact answers over very many groups, in one pass that is partitioned by hash |
| [fingerprints](fingerprints.md) | Large group-bys that spell only their winners |
| [packed-keys](packed-keys.md) | Millions of groups on keys of fixed width, with a cache in front of the partitions |
| [top-n](top-n.md), [having](having.md) | The several passes that it replaced |
| [sieve](sieve.md) | Top-N without making the groups that cannot win |
| [scale-out](scale-out.md) | Many machines, slow nodes, and the choice of replica |
| [periods](periods.md) | Panels that compare periods or slide by seconds, tenants that skip commits, and what limits the mixes |
| [families](families.md) | Reading new rows once for all the panels that differ in constants, and keeping results through quiet spells and restarts |
| [sealing-by-shard](sealing-by-shard.md) | Holders seal all partitions at one tick, so that a first opening asks no ingester; the number of shards; the digest |
| [live-shards](live-shards.md) | Holding the newest rows by tenant, so that a refresh asks one server and needs no mirror, family or background work; why refreshes ask more, missed guesses, and deletions of others' rows |
| [what-a-panel-costs](what-a-panel-costs.md) | The production mix by kind of panel; partials that servers keep, which windows a full cache gives up, dense starts, and a masked store to nowhere |
| [fan-out](fan-out.md) | Mirrors of tails and stripes of servers, so that more machines add capacity |
| [extra-copies](extra-copies.md) | Why servers wrote 35 times the stream, and copying only what queries pay for |
| [many-partitions](many-partitions.md) | Planning by ingester; mirrors shared out by tenant (e4c3eabd) against aggregated rows; 5 million segments |
| [dashboard-tails](dashboard-tails.md) | What made dashboards' p99 on a large cluster, and 60,000 queries/s within the limits |
| [large-history](large-history.md) | 100 billion real events that are rolled up as they arrive, and what broke on the way |
| [where-the-time-goes](where-the-time-goes.md) | The target's cluster after each big change: phases, long tails, and what the machines wait for |
| [the-target](the-target.md) | 30 minutes of the target on 120 servers, with tenants, joins, repeats and 21 faults |
| [a-cell](a-cell.md) | A million events and 10,000 queries a second, on one server for each machine |
| [the-harder-target](the-harder-target.md) | A tenth of the harder target, and what gave way |
| [fresh-seeds](fresh-seeds.md) | What fresh seeds of the simulation found |
| [sampled-history](sampled-history.md) | The samples of 28 trillion rows on 120 servers, with faults at peak |
| [wire](wire.md) | Our own frames against gRPC |
| **Outside** | |
| [command-line](command-line.md), [access-control](access-control.md) | The HTTP path, `up` and `load`; users and row filters |
| [older formats](older-formats.md) | One migration in place of the roles' gates; what became of each upgrade script |
| [upgrades](upgrades.md) | One format number and an encoding without tags, against four that have them (e4b3ad3); rolling back |
| [deduplication](deduplication.md) | Counting an event once, though it is sent twice |
| [dedupe-time](dedupe-time.md) | Which timestamps `dedupe` compares, and when it forgets an id |
| [kafka-keys](kafka-keys.md) | Which row a record without a value deletes |
| [keyed-tables](keyed-tables.md) | Rows that change: choosing the winner when reading |
| [idempotency](idempotency.md) | Repeating a change after a lost reply |
| [long-queries](long-queries.md) | Asynchronous queries, exports, and the lease on their version |
| [streamed-results](streamed-results.md) | 100 million rows to PostgreSQL's clients; 24b06c36 streams joins in shares |
| [views](views.md) | How a view is expanded, names that are bound late, and tables created from a query |
| [materialized-views](materialized-views.md) | Which time a refresh computes, who runs it, and how an erasure waits for it |
| [estimates](estimates.md) | Bounds that hold: heavy tails, ratios, and the winners of a top-N |
| [console](console.md) | The console |
| [ci](ci.md) | Where CI's time went, how its steps share the cores, and which scripts became cases |
| [build-time](build-time.md) | From a changed line to a release binary: shared walks of the syntax tree, and what is still slow |
| [release](release.md) | What a build costs, why it was not halved, and how the binary is made portable |
| [documents](documents.md) | Documents by task, the site, and what is checked in them |
| [first-use](first-use.md) | What stopped someone who followed the README |
| **Checking** | |
| [one-audit](one-audit.md) | Two checks of real processes become one: a table of every fault and rule, and where each went |
| [simulation](simulation.md), [independent-check](independent-check.md), [audit](audit.md), [separate-machines](separate-machines.md) | Four ways of trying to break the promises |
| [benchmark-of-a-portal](benchmark-of-a-portal.md) | Judging answers that name no offsets, with tenants, joins and repeats together |
| [production-mix](production-mix.md) | A load that is hard to flatter, judging any history in minutes, a cheaper feeder, and nodes that time their own phases |
| [hostile-audit](hostile-audit.md) | The audit meets hostile clients, and services that misbehave |
| [promise-checks](promise-checks.md) | Every promise held against running nodes: the runs, their failures and the verdicts |
| [check-of-the-live-path](check-of-the-live-path.md) | Ticks, live shards, the quorum, paged reads and the rule of `dedupe` under faults, and whether their changed tests are as strict |
| [check-of-shards](check-of-shards.md) | Seals and files by shard, and the recovery of etcd, under faults and through changes to the table |
| [check-of-corrections](check-of-corrections.md) | `REPLACE`, `DELETE`, materialized views, sketches, usage and shared partials under faults, and whether their changed tests are as strict |
| [loosened-checks](loosened-checks.md) | Checks that had been loosened, and whether each is restored or is as strict |
| [check-of-the-rules](check-of-the-rules.md) | The rules of 0.5 against running nodes, and the tests that changed with them |
| [fixes-of-0.4.0](fixes-of-0.4.0.md) | What the fixes cost together, what their checks found, and what is left |
| [generated-queries](generated-queries.md) | Generated queries against DuckDB, over summaries, samples, cold rows and large group-bys |
| [bugs](bugs.md) | What they found. The folder [bugs](bugs) has a file for each bug that was found in 0.3.0 or since |

## The trade-offs that were built both ways

In the first round:

| | Question | Chosen | The loser's commit |
|---|---|---|---|
| 1 | [Our own format, or Parquet](segment-format.md) | Our own | d957a4a |
| 2 | [Partials cached on brokers, data nodes or both](sliding-windows.md) | Brokers | f486e38 |
| 3 | [Exact top-N by rounds with thresholds, or by a partitioned merge](top-n.md) | A [sieve](sieve.md), then shares by value | 1ace595 |
| 4 | [Placing each part, or groups](placement.md) | Each part | 4583c45 |
| 5 | [Which replica, and when to hedge](scale-out.md) | Affinity, with hedges | 287cfa4 |
| 6 | [The checkpoint interval](tail.md) | 1 s | A setting |

Also [our own frames, or gRPC](wire.md): ours; baf00cf has both.

In the second:

| | Question | Chosen | The loser's commit |
|---|---|---|---|
| 1 | [Many groups in several passes, or in one that is partitioned](many-groups.md) | One pass, after the sieve | 465df4a |
| 2 | [Strings as symbols, or in compressed pages](compression.md) | For each column, whichever pays | e74c874 |
| 3 | [An index, or a second copy in another order](tuning-mechanisms.md) | By the share of rows that a filter picks | Both are kept |
| 4 | [Checked budgets, or a process that can be killed](runaway-queries.md) | The process, with budgets for small work | 116a17d |
| 5 | [Samples in one order with indexes, or a copy for each key; steps of 8 or 16](choosing-samples.md) | Indexes at the densest level and copies at the others; 8 | 21df610; d0722e4 |
| 6 | [Cold reads of pages of the usual files, or of row groups made for object storage](cold-reads.md) | Pages | e5b6463 |
