# Clustering: one copy that serves filters on any of several columns

**The problem.** An analyst of `adx` filters by an advertiser, a publisher, a country or an ad size, and often by a device, a system or an event type too.
A sort key serves one of them. At 51b8b753 such a query read 20 rows for each match, and analysts took 57% of the mix's CPU time with 5% of its queries.
A loop in C over rows that were interleaved by four columns cost a tenth of what Baton did.

[The manual](../docs/concepts/summaries.md#clustered-copies) describes the clustered copy that came of this. Raw files keep their order, so tenants' rows stay together.

## The design

| Question | Chosen | Why not the other |
|---|---|---|
| How are rows put into blocks? | A k-d tree for each file, cut between values in the order of their keys | The C model gave each value a prefix code by its frequency. That isolates busy values with fewer cuts, but needs a stored bitmap of blocks for each prefix, and serves no range. Cuts in key order need nothing new: blocks' bounds prune, in memory and in deep storage, for `=`, `IN`, ranges and prefixes. It also follows columns that depend on each other. We did not build the other |
| Which cut? | The one that spares most rows for each bit of the tree's depth, if a value is asked for as often as it occurs | Taking the columns in turn would waste cuts on a column of two values. The chosen rule takes them in turn where that is right |
| What of rows that do not fill a block? | They go up to the parent node, and share a block with its other leftovers | A block that straddles two leaves has the bounds of both. Cutting at multiples of 1,024 rows would put a busy value on both sides |
| Times? | Only each row's minute, hour or day, unless `__time` is listed | Clustering scatters the times, which then take 30 bits. With them the copy took 17.3 bytes a row, and without 13.6. The planner already reads whole buckets from summaries and the rest from raw rows |
| The order within a block? | The most varied clustered column, then the string that is grouped by most | It saved a further 1.1 bytes a row, through runs |
| Under a row filter? | The copy is never read | Which rows share a block follows from hidden values. Tenants have the raw order |

**Tuning** makes the copy for all scans together, since analysts' scans fall into 180 families on `adx`, of which few are logged five times in a minute. It adds the column that saves
most until none adds 2%, and then tries ever narrower sets of copied columns. A copy takes most of the budget, so filling the budget by saving for each byte never leaves it room.
Whole designs are compared in its place: the best without a copy, and the best around each candidate, under the sort key that suits each.

## Figures

All figures are of 30 million rows of `adx` over 73 days, which is as dense as 150 million over a year, in seven files on a RAM disk. Raw rows were sorted by `advertiser, campaign` and had
an index on `publisher`. Each of the five analysts' templates ran with 60 drawn filters over all the time, one query after another, without the cache. Times are the servers' mean CPU time in ms, on 8 cores
of an EPYC **at a load of 90 to 125 on 32 threads.** Only `segment`, `scan` and `types` were fully optimised. Repeats differ by a quarter, so trust the rows read more than the times. All layouts gave the same answers.

| Beside the raw rows (19.1 bytes a row) | Bytes a row | Rows read | Top domains | Reach | Campaign by country | Series | Latency | Mean of each run |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Nothing | 0 | 15.7 M | 39 | 19 | 43 | 17 | 18 | 27, 30 |
| **One copy clustered by ad size, country and publisher** | 12.9 | 2.3 M | 18 | 5.3 | 19 | 9.1 | 6.6 | 13.6, 11.4, 10.9 |
| The same, before the changes to the loop | 12.9 | 2.3 M | 18 | 5.7 | 21 | 9.3 | 6.6 | 14.1, 12.1, 10.7 |
| Clustered by event type and device too | 12.9 | 1.9 M | 18 | 5.2 | 22 | 8.4 | 6.4 | 11.9 |
| Three copies, each sorted by one of those columns | 53.5 | 1.6 M | 20 | 3.8 | 18 | 5.2 | 4.1 | 10.3 |

**One clustered copy gains 2.4 times, and three sorted ones 2.8 for four times the bytes.** Not even one sorted copy of these columns fits the budget beside the dashboards' summaries.
Both kinds stay, since a sorted copy is the better one for a single column, and serves row filters. Clustering took 0.4 µs of CPU time for each row, with the servers' loading of the file.
That is paid once, for files that will not be merged again soon. We did not measure it as a share of ingestion.

**The changes to the loop gained about 3%, which is within the noise.** A step now goes on until it has 64 blocks that pruning has left, where it had the three or four among 64. Large tables of codes
are prefetched, and the sieve tests a bitmap directly. They were measured only together.

**The distance to the C model,** which took 1.6 ms for as many rows read:

- `reach` touches about 10 MB, by the widths of its columns. A quiet core reads that in 1 ms, and its scan took 4.2 on this machine. Checksums were a tenth of the profile, and no other function stood out.
- A further 1.1 ms goes to the request, the estimate and the waking of eight lanes.
- The top-Ns spend most of their time after the rows are found. A large one starts to group, gives up, reads a sample, and then reads everything through a sieve. No layout spares that.

**What tuning chose by itself,** after two minutes of 50 queries/s. On `adx` it took the key `advertiser, campaign`, and a copy clustered by `ad_size, country, publisher` that lacks `campaign` and `user_id`, and so serves three
templates of five. The whole copy takes 0.71 of the budget, and the dashboards' summaries and index want 0.5. At so low a rate nearly every dashboard's query is a first opening, so those count for much.
On 12 million rows of `shop` it took a copy clustered by `category, channel, country`. Over 56 analysts' queries, asked in turn of that table and of the one that 51b8b753 had tuned, the rows read fell from 7.4 to 1.3 million,
and the scans' CPU time only from 142 to 118 ms, since a `LIKE` on URLs takes most of it. Twelve were more than a tenth slower, on a machine whose noise was larger than that. 144 checked answers were right.

**Under a stream** of 70,000 events/s and 200 queries/s for 90 s, the streamed files got their copy. The machine was so overloaded that the run says nothing of speed: 1.4% of the queries were shed, and the producer fell
15.1 s behind. One of 41 checked answers lacked 12 of 18,979 rows, which is about 20 ms of the stream. It groups by a column that the copy lacks, and was right when asked again. We take it that the producer had not yet sent
those events, but did not prove that.

## What went wrong

- **The first model never chose the copy.** All CPU time that it could not explain was put down to the rows that a scan selected, which no layout can spare. On a busy machine that
  was most of it. The model now learns how slow finding rows is from the scans that do little else, and allows for noise before it charges the selected rows.
  It also chose the sort key before the copy. These changes were made together, so we cannot say what each gave.
- **With twice the budget, tuning sorted `adx` by `os, country`,** and gave the dashboards two indexes. The newest rows have no indexes, which a log without a stream does not show.
  A key now has a handicap of up to 50% for the scans that pick another column than its first. That figure is a judgement.
- **A sample of 100,000 rows overstates a copy's size,** by its dictionaries and because it has six cuts fewer than a file. The estimate is now relative to a sample of the raw rows, less a bit for each
  missing cut. It is still about 9% too high on `adx`.
- **A top-N's sample is a few short windows of time,** which in a copy with rounded times hold no row. Each window now starts at the bucket before it.
- **Longer steps would change the last digits of sums of doubles,** which are promised to stay the same from release to release. Scans that round keep the old steps.

## Many `LIKE` terms

Six or more `LIKE '%word%'` terms of one column in an `OR`, or their negations in an `AND`, become one Aho-Corasick automaton, which runs once over each value of the dictionary.
Fewer stay apart, since a single word can be sought in a dictionary that is still compressed. That threshold was not measured. Under a row filter the terms stay apart too.
On a million URLs, 200 terms took 70 ms and 20 terms 52, where DuckDB took 2,332 and 358. In an earlier run, 51b8b753 took about 2 s for the 200.

The verdicts of a pattern on a dictionary of 4,096 values or more are kept for later scans, in an eighth of the memory for cached tables. At first the rows of all those scans counted towards a sweep of the dictionary.
Small searches that were repeated then took twice the CPU time, which we put down to those sweeps. So each scan now counts only its own rows.
Twenty of `shop`'s analysts' queries with a `LIKE` on URLs, over 12 million rows, took 75, 67 and 74 ms of the servers' CPU time in three passes without that. With it they took 73, 21 and 14. The machine had a load of 30.

## Why the rate of `adx` did not move

**The whole copy does not fit the budget beside the dashboards' summaries, so tuning seldom builds it.** These are the designs that it compared for 30 million rows, after 110 s of 50 queries/s. Costs are its own model's, in ms for a scan.
Scans are split by whether their windows start at a whole minute. The others are 23% of all, and include the analysts'.

| Clustered copy, as a share of the budget | Scans from a whole minute | Other scans | Penalty |
|---|--:|--:|--:|
| **None:** two indexes and 26 other structures | 0.11 | 1.23 | **1** |
| 0.24, of few columns | 0.12 | 1.35 | 1.09 |
| 0.69 | 0.42 | 1.38 | 1.70 |
| 0.76, the widest | 0.38 | 0.90 | 1.45 |

The dashboards' three largest summaries take 0.3, and new choices may fill 0.95. At 50 queries/s nearly every dashboard's query is a first opening, so the model is right to prefer those. At 7,000 the openings are few and
the copy should win, but we doubt that it can be chosen and built within a run of 75 s. We guessed that the square root in the penalty was to blame. Letting it start at 100 ms, and not at 10, changed no choice.

Another run, on a busier machine, took a copy without `advertiser`, `domain`, `cost_micros` and `user_id`. These are the means of 100 drawn queries of each template there, over 38 million rows, at a load of 85:

| Template | Reads | Rows read for each match | The scan's CPU time for each match, ns |
|---|---|--:|--:|
| Latency by system | The copy, or a summary | 3.4 | 8 |
| Series | The copy | 5.3 | 16 |
| Campaign by country | The copy | 10 | 48 |
| Reach | Raw rows | 26 | 37 |
| Top domains | Raw rows | 31 | 85 |

The model in C reads 5 rows for each match, and takes 4 ns. So the distance has three parts. Two templates have no copy. A top-N through a sieve reads its rows up to 1.8 times, with its trial and its sample. And each of a small top-N's
rows is a group of its own, whose string is spelled, sent and merged. We did not close it. The first thing to try is `--tuning-bytes-percent 130`, in which both should fit.

## Left to do

The aims were 30,000 queries/s of `adx`, and single queries four times as fast as the faster peer. The second has not been measured with this design, and the first is missed.
[On a quiet machine](measurements/first-changes-of-0.5.0.md), with the other first changes of 0.5.0, the mix held 7,000 queries/s on a fifth less CPU time and failed 10,000. An analyst's query alone took about as long as in 0.4.1.

- **The loop is still one that goes a column at a time.** Testing all conditions of a block in one pass was not built, and a group's key still takes two look-ups.
- **Grouping is now most of a top-N's cost.** Group on numbers, and spell only the winners. A trial could also give up sooner on skewed keys, whose groups grow as a power of the rows.
- The newest rows, windows of a day and the ragged ends of longer ones are still read raw. Under a stream, the newest rows are most of what an analyst reads.
- The planner does not know how busy a value is. It sends a rare publisher to the copy, where the index would be cheaper.
- A narrow copy is replaced by a wider one only for a gain of 15%, so a choice from a young log tends to stay.
- A copy that turns out larger than the whole budget is dropped, but is not remembered as rejected.
- The simulation's files seldom have several blocks, so it covers the upkeep of copies and their rounded times, and the comparisons with DuckDB cover pruning.
- On `traces`, tuning takes a clustered copy too, and on `portal` none. We have not measured what that gains.
