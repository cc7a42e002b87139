# What tuning can choose, and what a change costs

## The problem

A table is to tune itself, so its design will change often. At 465df4a that was too dear, and too little could be chosen:

- Each summary file recorded one hash of all the table's summaries. Adding or dropping one made every summary file stale, and all
  were written and fetched again. A new sort key rewrote every raw file. Neither was paced.
- A summary held plain columns only, but dashboards are made of expressions and filtered aggregates.
- The planner took a summary wherever one answered, even if sorted raw rows were far cheaper.

## Matching expressions: rewrite the scan

A summary is defined over the same expressions as a scan, and each section of a file carries its definition. There were two ways to
read one, compared on paper. The kernels could look each expression up as they bind it, or the scan could be rewritten first to name the
summary's columns. We rewrite (`scan/src/summary/rewrite.rs`). A column that a file lacks reads as null, so any fast path in the kernels that
skipped the look-up would give a wrong answer silently. A scan that needed rewriting and did not get it is an error.

A filtered aggregate is stored as an aggregate of an imaginary column that is null where the filter fails, so the kernels did not change.
SQL in a table file is compiled by planning the query that it stands for, which gives it the form that queries have.

**A wrong guess.** The first rewriter preferred computing from keys to using what was stored. The generated test showed that this
recomputes `MIN(TIME_FLOOR(__time, ...))` from the starts of buckets, when a coarser level is built from a finer one. What is stored now comes first.

## Coverage: attachments

These were compared on paper; only the last was built.

| Option | Against it |
|---|---|
| A forest for each summary | Each forest constrains which files may be merged, and there would be dozens. Files multiply by the number of summaries. |
| A new summary is a new parent above the old one | The chain grows with every change. A raw file under its own copy has no siblings, so it is never merged again. |
| **A further file beside a part, standing for the same rows** | A copy is lost when its file is compacted, so it is built only for files that have settled. |

An attachment is an ordinary part, so placement, repair, masks and garbage collection needed no change. New rows still get all their
summaries in one file, and merges fold attachments in. A part's small attachments are repacked into one when there are five, by copying bytes.
In `coordinator/tests/upkeep.rs`, twenty summaries that are added one by one leave at most four more files for each summary part.
A copy adds one file for each raw file, so at the target's 900,000 files a copy of all history would double the catalog.

A part remembers the summaries that did not pay for it. A merge tries a level again only if its inputs share buckets at that level.

## An index or a second copy

The table has 20 million clickstream events over a year in 13 files, sorted by `seller`: 1,408 MB before strings were compressed.
The query is a count and a sum by `device`, for one value of another column over all time. Values were drawn by row, 20 for each column.
The copy has four columns, `__time` included. `scripts/index-or-copy` runs it all.

Time is the servers' CPU for one query, from a single run on a busy machine; between runs it moved by up to a third. No disk was read.
For cold reads we give the bytes of the file pages that a query touched, which is the least that a cold read must fetch. It leaves
out the check of a whole column on its first use.

| Filter on, and rows that match | | Added MB | Core-seconds to build | ms a query | MB touched |
|---|---|---|---|---|---|
| `country`, 4.1 million | neither | | | 51 | 60 |
| | index | 4 | 10 | 52 | 58 |
| | copy | 108 | 2 | 43 | 23 |
| `city`, 36,000 | neither | | | 6.4 | 49 |
| | index | 33 | 8 | 3.4 | 15 |
| | **copy** | 135 | 2 | **1.8** | **1.7** |
| `sku`, 27 | neither | | | 3.8 | 33 |
| | **index** | 111 | 11 | **1.0** | 1.9 |
| | copy | 279 | 4 | 1.1 | 1.5 |
| `visitor_id`, 27 | neither | | | 12 | 129 |
| | **index** | 64 | 13 | **1.1** | **0.6** |
| | copy | 231 | 3 | 1.4 | 1.7 |

**Both stay, since each wins somewhere.** For a handful of rows the index is as fast, takes under half the bytes, and serves queries of any
column. For some thousandths of the rows the copy is twice as fast and touches a ninth of the pages, at four times the bytes. For a
fifth of the rows neither is worth having. An index is dearer to build, because the raw file is rewritten.

**The first copies lost everywhere.** In c1a1809 they were sorted as raw files are: by day, and then by the key. One value's rows then
cost a block of every column for each day. That took 3.7, 2.2 and 2.8 ms for the last three columns, and touched 9.1, 4.8 and 9.6 MB.
A copy is now sorted by its key across the whole file.

## Choosing what to read

The catalog knows, for a file's first sort column and its indexes, how many rows share the value of a row picked at random. The plain
mean would make a busy tenant look small, and busy tenants ask most. A piece costs its estimated rows plus 2,000, and a row found by an index
counts 20 times. These constants are guesses that were not fitted. Costing a year's raw files would take longer than reading a summary, so
the comparison stops once it has passed the summary's cost, and is skipped unless something below could be cheaper.

A level is used only if it makes up every time bucket that the scan mentions, even one inside a stored key. So a summary by the hour of the
day is read at the level of hours, although its months would do.

## The pace

Work on existing data gets a tenth of the servers' threads, by the CPU time that its jobs report, and may save up ten minutes of that.
On 16 cores that is 960 core-seconds at once. By the table above, rewriting 100 million such rows takes about 55 core-seconds and a copy 15, and
eleven summaries took [about 100](measurements/growth.md). So a table of that size is tuned within the burst, limited only by the job slots,
while a table a thousand times larger is held to its share. That is an extrapolation; the 100 million rows were not run. The burst is
tolerable because jobs run at low priority and leave a slot to compaction.
