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

On 30 million rows of `adx`, an analyst's query over all of them reads 2.3 million rows in place of 15.7, and takes the servers 12 ms of CPU time in place of 27.

## What went wrong

- **The first model never chose the copy.** All CPU time that it could not explain was put down to the rows that a scan selected, which no layout can spare. On a busy machine that
  was most of it. The model now learns how slow finding rows is from the scans that do little else, and allows for noise before it charges the selected rows.
- **With twice the budget, tuning sorted `adx` by `os, country`,** and gave the dashboards two indexes. The newest rows have no indexes, which a log without a stream does not show.
  A key now has a handicap of up to 50% for the scans that pick another column than its first. That figure is a judgement.
- **A sample of 100,000 rows overstates a copy's size,** by its dictionaries and because it has six cuts fewer than a file. The estimate is now relative to a sample of the raw rows, less a bit for each
  missing cut. It is still about 7% too high on `adx`.
- **A top-N's sample is a few short windows of time,** which in a copy with rounded times hold no row. Each window now starts at the bucket before it.
- **Longer steps would change the last digits of sums of doubles,** which are promised to stay the same from release to release. Scans that round keep the old steps.

## Many `LIKE` terms

Six or more `LIKE '%word%'` terms of one column in an `OR`, or their negations in an `AND`, become one Aho-Corasick automaton, which runs once over each value of the dictionary.
Fewer stay apart, since a single word can be sought in a dictionary that is still compressed. That threshold was not measured. Under a row filter the terms stay apart too.

## Left to do

- Grouping is now most of a top-N's cost.
