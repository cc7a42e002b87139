# Placing files by shard

**On 120 servers a tenant's query asked 44 to 112 of them, because every file had all tenants and lay anywhere. Now a large table's files are cut by the tenant's hash, and each shard lies on few servers.**
[The manual](../docs/concepts/shards.md) has the rules, and [where-the-time-goes](where-the-time-goes.md) the run that showed the problem.

## Cutting

A file may record one range of the 4,096 buckets into which tenants are hashed. The hash's seed is the table's id, so it outlasts any change of the number of shards, and live shards use the same one.
Only raw files are labelled by their writers, and those compute the label from the values that they have written. The broker does so for an upload. The catalog gives every other file the range around its inputs.

| Question | Chosen | Others, none of which was built |
|---|---|---|
| By what? | A hash, whose borders depend on no row | Ranges of values, as tables without tenants still have. Their borders differ with each job, so no server could be a tenant's for a year. They also lie at hidden values |
| Who records the number of shards? | Nobody. It follows from the servers and the rows, and each file says what it has | A commit that changes it. Every writer would need fencing, for a fact that no answer depends on |
| And when it doubles? | Files stay until they are two halvings too wide | Cutting all at once rewrites a table because one server has come, and again whenever the count hovers there |
| How many? | A copy of an average shard fills one or two servers: 32 on 120 | With 64, most tenants would ask one server, but there would be twice the small files and seals. With 16 they would ask four, and the stream would fall on 32 servers |
| Late events? | They gather in files of all tenants until each shard would get 4,000 rows. Those files fill one server after the other | Cutting each seal's strays gives 32 files of 150 rows a second. Cutting in stages gives each stage servers of its own to ask |
| Loads? | The client cuts each buffer of 8 million rows, and the servers merge a month's pieces | Cutting on servers moves every byte three more times before the first tenant gains. Gathering whole months in the client needs gigabytes more, and a second encoding on its few cores |

**A first try lost the summaries of thin shards.** With 16 million rows in a year and eight shards, no shard's month reached the 200,000 rows that get a summary. An estimate then read 125 raw files, where it had read 13 pieces.
So a shard of a past month needs only an eighth of that. And a summary that does not group by tenant has the same cells in each shard, so it may shrink in none. Each past month therefore gets one summary above all its shards', with those summaries and the samples.
Doing that for closed hours and days too would keep each shard's summaries from merging, since nothing merges below a parent. Both rules first applied as soon as a month had closed.
Late events then got summaries of 25,000 rows, and stayed in small files: a test's count rose from under 560 to 713. So they wait for another week.

## Placing

No list of homes is kept. A file goes to the server that has most of its shard and still has room, and otherwise to the emptiest. Hashing shards to servers was rejected on paper: with 64 copies on 120 servers, some get three and most none, and the largest shard fits no server.

`crates/coordinator/tests/storms/shards.rs` runs the real placement for 120 servers and 32 shards, of which the largest has 11% of the bytes and the median one 2.5%. It counts the servers that have all of a shard's files between them.

| Rule, in the order of the tries | Servers of the median shard | The same, after 30 more have joined |
|---|--:|--:|
| Homes fill to 1.3 times the mean, and any server below 0.6 is given files | Over 2 (not recorded) | 4 |
| Each file also has one copy on each of two *sides* | 7, in one zone | 5 |
| **Homes fill to 1.15, and only new servers are given files** | **2** | **3** |

**A wrong guess:** the sides were taken to be the cure, and by themselves gained nothing. The cause was that two limits could not both hold. With 80 homes at 1.3 of the mean, the other 40 servers have 0.4, so filling them never ended, and each move gave some shard one more server.
The sides stayed, by this reasoning: if any two of a shard's four homes can share a file, a query must ask three, and with sides two. Their gain was not measured apart.

With the last rule, servers have 0.40 to 1.18 of the mean, in one, two or three zones, and the largest shard is read from 7 or 8 servers. After a loss, 1.8 times the lost bytes move, since repair uses whoever is free, and the files are then gathered. The median stays 2.
That was 3.1 times at first. Two changes to gathering, made on a guess, did nothing. A list of the moves showed that the loss had made all servers below half of the mean count as new, so now only those below a fifth do.

A broker leaves out each holder whose pieces the remaining ones have too, beginning with those that have few. Always taking the smallest set would send all of a tenant's queries to one copy.

## Against spreading over all servers

```sh
scripts/python scripts/tenant-fan-out target/release/baton          # and with --up="--live-shard-rate 4000"
```

That is 16 servers and 4 ingesters, 16 million rows of a year, 100,000 tenants and no tuning, and then 30,000 events a second of which 1% are late. It counts the nodes of uncached openings of the year: the median, and the most in brackets.
**Each column ran once,** on an overloaded machine, so no time is given. The first had extra copies allowed, but too few queries to earn any. Every run's events were counted at its end, and no other answer was checked.

| | Spread (440f6bb6) | By shard, one live shard (83553559) | By shard, eight live shards |
|---|--:|--:|--:|
| A tenant, after the load | 10 (13) | 2 (2) | 3 (5) |
| A tenant, two minutes into the stream | 15 (17) | 9 (10) | **3 (6)** |
| All tenants, after the load | 10 (11) | 9 (9) | 12 (12) |
| All tenants, in the stream | 15 (16) | 13 (14) | 12 (14) |
| Pieces of that scan after the load; of a sample's | 16; 13 | 128; 20 | 128; 20 |
| Segments after the load | 42 | 265 | 259 |

The last two columns had the same settings until the stream began, so their first rows show how much runs differ. **The aim of four nodes is met only where shards seal themselves.** A stream below `--live-shard-rate` has one live shard,
so its tenants still ask the ingesters, and the servers with young files of all tenants. The price is six times the files, and eight times the pieces for a scan of all rows.

## Bytes between servers

The first rule above ran on 120 servers. By the end of a load of 25 GB, they had read 143 GB from deep storage. The sum that fits, by arithmetic and not from a trace: 50 GB for the load's two copies, as much for its merged files,
and the rest for balancing, which moved 28 GB and reads each file once more before it lets the old copy go. Once tuning began, they read eight bytes for each that they wrote. That is what a sample's job does if it fetches its raw file,
and most did: a shard's jobs fall due together, its homes had one slot each, and the scheduler gave the other jobs to any free server.

So a shard's job now waits for a server that has its inputs, and moves that are not urgent take 10 MB/s in all.
In the next run on 120 servers, balancing moved 0.06 MB/s at first and 8 MB/s during tuning. A query of the untuned table made 9.5 requests on average, where it had made 26. That run had many other changes too, so neither gain was measured apart.

Its servers still read 479 MB/s while they wrote 29. **Most of that is probably the scrub of originals,** which may run an hour ahead of its rate: 900 MiB for each server at 4 MiB/s, which is up to 500 MB/s in all
for the first four minutes in which they hold files. This comes from reading `server/src/scrub.rs`, and no run has tested it.

## Checks

The simulation's seeds from 700,000 on have 8 to 16 servers and a tenant column that comes and goes, under all faults, deletions, replacements and row filters. `scripts/plant-bugs` has three bugs for them, of which only the wrong pruning has been run. Two of the first five seeds caught it.
`testing/sim/src/shard_scripts.rs` counts an opening's requests before and after a loss, and `crates/coordinator/tests/upkeep.rs` bounds the files and rewrites that late events cause.

## What is left

- **The scrub's head start is too large for many servers.** `--deep-scrub-rate 16KiB` cuts it to 56 MiB each. The default should probably be minutes and not an hour.
- **Backfill goes by time, newest first, and not by its gain for each byte.** Putting sorts last was considered and not built: they wrote at most 77,000 rows a second, or about an eighth of backfill's budget of bytes.
- **A slow stream misses the aim,** as the table shows. Its tail is not divided.
- **Nothing has compared queries a second** with and without shards, and loads on a client were slower here: 9 to 14 s against 6, with a build that was less optimised.
- **A query of all tenants asks a server of every shard** for the current month, and for the live rows. Only past months have summaries and samples across shards.
- **A large load is written twice,** since its pieces are merged. Loads that run on the servers are written three times, since they are not born cut.
- **Bytes are balanced, and queries are not.** A small tenant that asks very often loads its few homes, and gets no extra copies.
- A shard's homes share all its time, so a window of one day asks as many servers as a year. Keeping the newest on the first home would take steady moves.
- While an older table's month is being cut, its summaries are dropped before the shards' own are built.
- Tuning does not notice by the files alone that a summary by tenant has shrunk nowhere, since it looks only at the roots. Its measurements still do.
