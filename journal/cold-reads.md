# Cold rows: whole columns, pages, or row groups

## The problem

Eighteen months of raw rows take 560 TB a copy ([levelling-off](levelling-off.md)), and the servers have 240 TB in all. So `keep.local` leaves older raw files
in deep storage alone. Servers could already read a file through, but only whole: a query for one small tenant would have fetched every byte of its month.

## Placement

A cold file is an ordinary part that wants no copies. Placement drops its holders as it would drop surplus ones, a server's release
checks the original first as it always did ([last-copy](last-copy.md)), and a longer `keep.local` is a repair, with repair's pace. Brokers
already sent a part without holders to a server chosen by its name. No new state or message was needed, beside one horizon in the catalog.

## Two ways to read the files as they are

- **Whole columns.** The files as they were. The smallest range with a checksum is a column, so a scan fetches the columns that it reads.
- **Pages.** Each long column also has a checksum for every 8 blocks, behind its directory. A scan fetches the directories, prunes, and fetches the pages that are left.

One reader serves both, since short columns still have no pages. So the loser has no commit of its own: it is what the writer gives with
`LEAST_PAGED_BLOCKS` set to `usize::MAX`.

20 million rows of traces over 35 days, sorted by tenant and service, in 8 files of 732 MB; two servers; the test kit's S3 with 50 ms added to each request.
Each figure is one run on a cluster that had just started, on a machine that was busy with compilers: the bytes are reliable, and the times rough. The same queries
took 0.27 to 0.30 s with all rows local, nearly all of it for reading the catalog's head from that S3.

| Query | Whole columns | Pages |
|---|---|---|
| A small tenant's month, 5 columns | 2.21 s; 157 MB (21.5%) in 95 requests | **0.69 s; 7.8 MB (1.1%)** in 268 |
| The same month, with the column of URLs | 2.64 s; 162 MB (22.1%) in 92 | **0.82 s; 23 MB (3.2%)** in 239 |
| All rows, 5 columns | 1.87 s; 176 MB in 126 | 2.22 s; 176 MB in 162 |
| All rows, 7 wide columns | 9.62 s; 703 MB in 419, of which some was hedged | 4.48 s; 542 MB in 361 |
| Size of the files | 731.8 MB | 732.3 MB |

Pages won: a twentieth of the bytes for a selective query, for 0.07% more space and about three times the requests. For full scans the layouts fetch the same bytes,
and the differences in time are within this machine's noise. The store itself gave `curl` 110 to 142 MB/s, with 128 requests of 2 MiB at a time. The two scans reached 79
and 121 MB/s, so they are limited by this store. Nothing here says how fast they are against a real one.

```sh
scripts/cold-reads target/release/baton target/release/baton-testkit DIR TABLE.json PARQUET_DIR --sort-by tenant service --query \
  "SELECT operation, COUNT(*), SUM(is_error), MAX(duration_ms) FROM spans WHERE tenant = 'org-500'
   AND __time >= TIMESTAMP '2026-12-01 00:00:00' AND __time < TIMESTAMP '2027-01-01 00:00:00' GROUP BY 1 ORDER BY 1"
```

## A layout made for object storage

The commit "server: try row groups as the layout of cold files" (e5b6463) wrote each raw file again when it went cold, as *row groups* of 32,768 rows. A group has all its columns together
and dictionaries of its own. A small index has every group's footer and bounds, so a scan takes two round trips instead of three. The next commit removes it.

The data, the store and the script are as above. These are two runs of each, on a busy machine, so again the bytes and requests are reliable, and the times rough.

| Query | Pages | Row groups |
|---|---|---|
| A small tenant's month, 5 columns | **0.6 and 1.1 s; 7.8 MB** in 261 requests | 0.9 and 1.2 s; 20 to 23 MB in 244 |
| The same, grouped by URL | 0.7 and 0.9 s; 24 MB in 267 | 0.9 and 1.2 s; 20 MB in 244 |
| That month's ten slowest spans, with their ids and URLs | 1.9 and 2.2 s; 163 MB in 428 | **1.1 and 1.2 s; 45 MB** in 244 |
| All rows, 2 narrow columns | **1.1 and 1.2 s; 75 MB in 96** | 2.2 and 2.9 s; 77 MB in 1,852 |
| All rows, 4 columns | **2.3 and 3.0 s; 179 MB in 177** | 4.2 and 5.7 s; 199 MB in 2,463 |
| All rows, 4 wide columns | **4.4 and 5.4 s; 423 MB in 282** | 7.2 and 7.8 s; 434 MB in 2,461 |
| Size of the raw files | 737 MB | 778 MB |

**Pages stay.** Scans of row groups took 9 to 19 times the requests, which a store bills, and about twice the time. The layout is 5% larger, and every file
would have to be written twice or be read in two formats. We had expected it to win the selective queries by its saved round trip, but a group is four pages long, and it fetched more.

Row groups won where a selective query reads columns of unique strings, since a file's dictionary is fetched whole. **That query misses the aim of 5% of the bytes: it takes 22%.**
Fetching dictionaries in pieces would mend that without a second layout, and has not been built. Only one size of group was tried.

## An excerpt, not a file with holes

The fetched pages could have been put into a sparse buffer of the file's size. But then every kernel would have to stay out of the holes, and one that strayed
would read zeros as values. Blocks do not depend on each other, so the pages are copied into a smaller, ordinary file instead. That costs a copy,
and the scan needed no change. Columns that were not fetched stay in its footer with a checksum that cannot hold, because a column that is absent reads as null.

## The cache on disk

Whatever is read from the cache is compared with its checksum from the footer, so the cache need not be right, only bounded. The ranges of one fetch
become one file, since a file for each page would cost two syncs for a few kilobytes. Its index is in memory alone, and the oldest files go first. That is
simple, but one large scan can push everything else out, and a restart empties it. The figures above do not measure it.

## What went wrong

**Hedges fetched everything twice.** The first full scan fetched 117% of the files, where it needed 74%, and took 8.0 s. The broker judged a request late by its rows alone,
and asked the other server, whose cache was empty too. It now allows for the files' bytes as well. A slow store can still cause a hedge, as in the last row above.

**The broker's cache could cut a window inside a day.** It staggers anchors by the hour, which made a window of whole days read cold raw rows where only
daily summaries exist. A long window that starts at a cold midnight is now cut there. Any other start still reads its ragged edge from deep storage, and
then from the servers' caches.

## Dashboards over a cold year

The cluster is that of [the erasure journal](erasure.md#a-billion-rows): a billion rows over a year, with S3 behind 50 ms, 20,000 events a second and 300 dashboard queries a second.
With `keep.local` of 8 days, 5.4 GB of 26.2 stayed local. Each row is 45 s, and no query failed.

| Median and p99, in ms | Advertisers | Publishers | The exchange | First openings |
|---|---|---|---|---|
| All local | 1.4, 5.2 | 1.5, 5.3 | 1.2, 4.5 | not measured |
| Cold but for 8 days | 2.4, 15.7 | 2.6, 17.5 | 1.9, 21.2 | 4.4, 57.7 |
| The next 45 s | 2.3, 17.6 | 2.5, 21.7 | 1.8, 31.1 | 4.6, 89.7 |

```sh
baton bench ask --classes advertiser,publisher,exchange --qps 300,300 --seconds 45 --turnover 0.05 --check 0
```

That is within the limits of 100 ms and 1 s. These windows all start in the same few cold files, so after the first queries their edges come from the servers' caches.
Windows that start anywhere in the year would each wait for three round trips. The answers were not checked, since rows had been erased that the driver's ledger still has.

## Checks

One simulated seed in four has `keep.local` of 3 s, and brings its files back at the end. `scripts/plant-bugs` has two bugs for it. A broker that reads cold files as empty
is caught by seed 1, and pruning that is off by one by seed 0, both as a breach of promise 1.

With `--audit` the script plants the first of those in real processes. `testing/audit/run --short --keep-local 20` finds it 10 s into the run, as `no-loss`.
