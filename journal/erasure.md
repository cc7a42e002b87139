# A deletion is probed before it is committed

## The problem

A mask was judged by its interval alone. `{"where": "user_id = -1"}` matches no row, yet it rewrote all 499 MB of a table of 20 million rows
and all 172 MB of its summaries, which were out of use meanwhile. Each further deletion did so again, and each dropped every cached partial.

## The options

Only the third was built. The first two were rejected on paper.

1. **A purge that writes nothing if it finds nothing.** It saves the bytes, but summaries are still distrusted until it has run.
2. **Jobs that probe after the commit**, and record for each file what they found. A deletion holds from its commit, so until its probe has ended no summary
   in its interval can be used. With one request after another some deletion is always in that state, and summaries are off for the whole run. The
   findings would also have to follow files through compactions and summary jobs that are under way.
3. **The broker probes before the commit.** The mask is born knowing its *reach*: the minutes that hold a match, and the files in those minutes that
   have none. It never changes, so the existing reasoning about jobs that race with masks stays true, and no new job or message is needed.

The price of the third is that a request takes as long as a count of its rows, and that there is a gap between probe and commit.

## Closing the gap

The catalog already lists its recent changes for the brokers' caches. The commit goes through those since the probe's version:

- Events that are still in the tail are covered by offset, from the first that the probe did not see up to the fence. Covering them by their time would be
  simpler, but a few late events make a checkpoint's time span months, and all files of those months would be rewritten.
- Loads, rollbacks and events that have been handed off are covered by their time, since compaction may have merged them already.
- Other deletions are passed over. Otherwise concurrent deletions would inherit each other's reach.

Rows that the probe cannot see but that files still hold, because they are replaced or expired, count as matches by their time. The first draft left out the
time that expiry has made final. No answer would have been wrong, but an erased value would have stayed in a file that straddles the horizon.

The first version read as any query does, and a query can be wrong for a few seconds after bits have [rotted](rot.md). A probe's mistake would have
lasted. Servers now check the probe's columns again before they reply. That reads the columns whole, even where a Bloom filter had ruled a file out.

## Measured

`examples/adx` with 20 million rows over a year, on one machine that was busy with other work, one run each. `scripts/erase-users URL` erases 1,000 users
(1,227 rows), one request each at 20 a second, while 200 dashboards send 100 queries a second. Nothing was streamed, and the windows did not slide.
The aim was a billion rows, so this is a fiftieth of that. Between the two versions files also became smaller, and other things faster.

| | Before (465df4a) | With probes |
|---|---|---|
| One deletion that matches nothing: raw rows and summaries written | 499 and 172 MB | 0 and 0 |
| Rows read by each query meanwhile | 110,836 | 0: all stayed cached |
| 1,000 users: raw files written, of 13 | 418, or 11,727 MB | 13, or 441 MB |
| Summaries written, of 13 | 172, or 1,477 MB | 65, or 358 MB |
| Dashboards' median and p99, without deletions | 2.6 and 12 ms | 3.9 and 22 ms |
| The same, until all was purged | 5,116 and 28,931 ms | 3.6 and 31 ms |
| Rows read by each query | 734,039 | 546,229 |
| From the first request until no mask was left | 80 s | 58 s |

A thousand users are in every file, so one pass over the table is the least possible. The rows read are the weak figure. A user's row spoils a whole bucket
of the finest level that pays, and 200 deletions between two renewals spoil a good part of a year. Long windows then also lose their cached partial at every
deletion. With fifty times the rows, such a rate of requests may well break the dashboards' limit; a list of users in one request would not be repeated so often.

That table was taken before probes were checked against rot. A second run, with that check, added the yardstick's `adx` dashboards at 200 queries a second and
2,000 events a second from Kafka, in five steps of 20 s. The 1,000 requests began in about the second step and still kept their pace, taking 51 s. The machine was
busier in the run of the old version, and the yardstick checked no answers, since it knows nothing of deletions.

| Median and p99 of each step, in ms | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before (465df4a) | 2.0, 8 | 9.9, 87 | 162; 2% failed | 53% failed | 98% failed |
| With probes | 2.1, 10 | 3.1, 27 | 6.7, 20 | 10.1, 30 | 3.1, 17 |

Afterwards no file was masked, but all 1,000 masks were still in the catalog, since so thin a stream had not been handed off yet. The script waits for the
masks to go, so it was stopped, and this run has no figure for bytes.

## Subtracting the erased rows

In a billion rows of `baton bench` a user has 20, all over the year. A thousand users then spoil every day's bucket many times over, and renewing the summaries
takes minutes. So a mask now carries its rows, and the broker subtracts them (`catalog/src/corrections.rs`, `broker/src/corrections.rs`). These were weighed on paper:

| Way | Why not |
|---|---|
| Spoil a bucket only for the tenants of the erased rows | The whole exchange's dashboards and the largest tenants, which cost most, would be hit by every deletion. |
| Correct only the brokers' cached partials | Every first opening, and every partial that has fallen behind the tail, would still read the year from raw rows. |
| Correct the summaries before the commit | Each request would rewrite all summaries, since a user is in every month. |
| Keep the erased rows in a file, not in the mask | Every other broker would have to fetch it from deep storage between the commit and its next query. |

The price of the chosen way is that some columns of the erased rows live on in the catalog's history, as the condition always did. That had no bound in time on an
idle cluster, so a snapshot is now stored at least every hour.

**The first run under a stream was still far outside the limits**, and not because of summaries. With 50 million rows, 5,000 events a second, 200 queries a second and
up to 15 deletions a second, the ingester went from 0.09 to 3.7 cores and a quarter of the last queries were refused. Every mask was tested on all of the tail, each with a fence
of its own, so the tests could not be joined. Now a mask skips a tail whose time it does not reach, and after its commit the broker searches the events that arrived during
its probe and commits that none matched. The same run then took 0.6 cores on the ingester, refused nothing, and wrote each raw file once instead of twice.

## A billion rows

Eight virtual machines: four servers of 4 cores, three of 2 cores for the tests' S3 with 50 ms added, and one of 8 for the other roles and the drivers, where the ingester
had two threads. One machine's disk cannot hold the table twice, so a patch that is not in this repository spread the files over the three stores by name. The table had a billion
rows of `baton bench` over a year, in 138 raw files of 21 GB, with 4.8 GB of summaries and samples. 20,000 events a second were streamed. Machines and their speeds vary, and each run was made once.

```sh
baton bench load --rows 1e9 --days 366 --partitions 4
baton bench plan --events-per-s 20000 --lasting 40m; baton bench feed &
baton bench ask --classes advertiser,publisher,exchange --qps 300,300,300,300,300,300,300,300 --seconds 30 --check 0 &
scripts/erase-users URL --qps 1 --at-once 4 --per-second 5
```

In the first run the 1,000 requests kept their pace, with a median of 361 ms, and erased 19,845 rows. The counts were exact afterwards, and 15 panels from corrected summaries equalled those from
raw rows. Each file was rewritten about once (22.2 GB of raw rows and 4.9 of summaries), and the last was done 9 minutes after the last request. One read in all could not be corrected.

**The first run missed the limit of 100 ms.** Every deletion still dropped nearly all cached partials, so each query read the whole tail, which grew to 4 million rows. The ingester could
not keep up with that, and 427 queries were refused. Now the same erased rows are subtracted from cached partials too (`Table::plan_catch_up`).

| p99 in ms, for each 30 s of the requests | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Summaries corrected: all dashboards | 12 | 79 | 34 | 149 | refusals | refusals | 33 | 42 |
| Of those, the whole exchange's | 102 | 217 | 109 | 260 | refusals | refusals | 140 | 155 |
| Cached partials corrected too: all dashboards | 20 | 54 | 68 | 534 | 1,036 | 5,097 | refusals | refusals |
| Of those, the whole exchange's | 108 | 137 | 220 | 923 | refusals | refusals | refusals | 8,909 |

Without deletions p99 was 5.3 ms, and while the first run's files were rewritten 11 to 24 ms.

**The second run missed it too**, with 463 refusals, and by a mistake of ours it had no stream. After two minutes the summaries began to be renewed, again and again, and
queries of a year read up to 520 million raw rows. Reading the code gave two causes that fit. A deletion lost its corrections if a concurrent one matched the same *minute* as one of
its rows, which is to be expected once or twice in a thousand. Its summaries were then renewed after 10 s, and each renewal was unknown to the probes that were under way, which started the next.
Now concurrent deletions are compared by their rows' milliseconds, and the commit works out which summaries count the rows. Both have a test.

**The third run had that change (758bf0b), and nearly met the limit.** It used the same commands on 16 cores of one machine, with two servers, `--replicas 1`, and deep storage in a
directory in memory, so it says nothing of S3's delay. Tests were running on the other cores. The requests began in the second step and took 200 s.

| p99 in ms, for each 30 s | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| All dashboards | 5 | 20 | 24 | 27 | 24 | 22 | 20 | 32 | 11 | 11 |
| The publishers' | 5 | 19 | 22 | 25 | 29 | 24 | 19 | **102** | 11 | 10 |
| The whole exchange's | 5 | 74 | 63 | 40 | 19 | 32 | 24 | 45 | 14 | 26 |

No query failed or was refused, and exactly the 19,845 rows were erased. We do not know what slowed the publishers' panels in the eighth step. The raw files
were written about twice (40 GB, of 21), and the summaries once.

The simulation catches a cache that keeps erased rows (`scripts/plant-bugs cache-keeps-erased-rows`, at seed 31). In 3,000 seeds it did not catch rows that two concurrent deletions
both subtract, so only `catalog/tests/erasure.rs` guards that. Likewise only an end-to-end test guards against subtracting erased rows from the raw rows below a lost summary.
`scripts/plant-bugs --tests` plants both bugs, and those tests catch them.

## Left open

- A probe of cold files fetches the condition's columns whole.
- A probe that takes over 20 s falls back on the old behaviour. A probe that runs as a long query would suit very large and cold tables.
