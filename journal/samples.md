# Samples: draws, and where each level is kept

Analysts want any window in a second, and a year of the target has 19 trillion rows. Summaries serve about half of their
queries. For the rest there is a ladder of samples ([docs/concepts/samples.md](../docs/concepts/samples.md)), and [estimates](estimates.md) are made from it.

## A sample is a filter

An estimate could sample while it scans, but then a retry, a hedge or another broker would give another answer, and no test could
demand equality. So each row gets its draw once, and a sample is an ordinary condition of a scan. Storing a sample then only saves time.
The planner sees that the scan's filter implies the stored sample's, as it does for a second copy, and where none is stored the same
filter runs on raw rows.

**The draw's bytes.** A block of exact draws reaches about 10, so it would pack into 4 bits a row, which is 2.4% of `adx` (reckoned, not built).
Storing all draws below 3 as 0 makes the blocks sparse: 1.7 bits a row, or 1.0%. The price is that a row whose weight leaves it 1 or 2 to draw is
always kept, which matters only at level 3.

**Loads.** Clients build the files of a load, and a client's draws could bias every estimate. Draws that follow from a file's contents could
be checked, but two equal files would then be sampled alike, and the bounds would be too narrow. The broker adds the column itself,
without touching the bytes of the others.

## Where a level is kept

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Sections in the summaries' files | Level 6 of 128 million rows is 40 MB for each order. It would crowd dashboards' summaries out of their files, and ageing would have to repack them |
| Every level at every summary | Each generation of parents would hold the sparse levels again, and a year of the target would have millions of small files |
| **A file of its own, at the highest part that it fits** | |

Such a file has the format of raw rows, so compaction writes it and scans read it with no new code. An attachment goes with its host, so the job
that merges or renews summaries writes their samples too, from the old ones. In `crates/coordinator/tests/upkeep.rs`, a year of 69 billion rows has
each level once, and all its samples together take at most 1.1 readings of its raw rows.

In rolled-up days, each sample has leaves of its own beside those of the summaries. They can then be merged to their own size, and masks,
repair and expiry treat them as any other leaf.

## What it costs

32 million rows of `adx` in 20 days, loaded without summaries, on a shared and busy machine, one run each. CPU is the server's, from `/proc`, and
bytes are from `sys.segments`, as shares of the raw files.

```sh
baton up --servers 1 --ingesters 1 --backfill-cpu-percent 100 &
baton bench load --rows 32e6 --days 20 --no-summaries --replicas 1
```

| Ladder | CPU a row | Level 3 | Level 6 | Levels 9 and up |
|---|---|---|---|---|
| Empty | 48 ns, against 5f6b608 | | 1.7% | 0.28% |
| `cost_micros` weighted at its mean, `user_id` by value, each in three orders, with level 3 in all of them (it is now kept only in the first) | 370 ns | 86% | 16% | 1.9% |

The draws' 1.0% comes on top. [A streamed event costs 3,800 ns](measurements/growth.md), so these are about 1% and 10% of ingestion. That ratio
joins two different runs, and this one was too short for summaries to merge, which writes the sparse levels again.
The weight makes the sample of rows 2.6 times as large at level 6.

Where nothing is stored, as in the tail, this is a top-N of countries over 6 million raw rows, in milliseconds of CPU. It is
`cargo run --release -p baton-scan --example shapes -- DIR 1 1 'weighted-9 country'` and the like, on the same busy machine.

| | Exact | Level 3 | Level 9 | Level 15 |
|---|---|---|---|---|
| Unweighted | 6.4 to 8.5 | 3.1 | 0.9 | |
| Weighted, computing every row's level | | 10.6 | 7.1 | 6.3 |
| Weighted, after a test on packed keys | | 5.8 | 5.0 to 5.3 | 3.4 |

So a weighted estimate of raw rows is hardly faster than the exact scan. What is left seems to be the fixed cost of computing on each block
that has any candidate. Computing a batch's inverse probabilities once, and not for each sum, took four weighted sums from 14.5 to 9.4 ns a row.

## Wrong guesses

- **That the catalog knows how well a filter prunes.** It has one figure for all values of a column, and tenants differ ten thousand times.
  A rare tenant would have got the busiest one's level. Hence the pilot.
- **That a change of the ladder could drop the old samples at once**, as a change of summaries does. The default samples follow the table's
  sort key, so a new key read all of history's raw rows again. A test of layouts showed it. Former samples now serve until the new ones
  have been sorted from them.
- **That the test on packed keys would speed up level 3.** At first it slowed it from 10.6 to 13.4 ms, since all that it passes is kept anyway. There it now is the whole test.
- **That a partial answer could choose its sample for the time that is left.** The audit saw one broker estimate and two others answer exactly, at one
  version. The choice is now made for the whole window, and the simulation checks that.

## Checking it

The simulation's seeds from 2,000,000 hold every sampled scan against the rows that the model draws for itself.
`scripts/plant-bugs` has four bugs for them. The first seeds that caught each were 2000002 for a row that is sampled twice, 2000001 for a roll-up that writes no samples,
2000002 for a sample that ignores an erasure, and 2000377 for one that is read through a replacement's mask without its fence.
The last is beyond the 200 seeds that the tests run. The simulation does not forget values; `crates/cli/tests/end_to_end/roll_up.rs` does.

## Not done

- Rows that were sampled before they reached Baton cannot be loaded as such.
- A closed day's list never gets shorter with age, so `keep.sample` holds until the retention ends.
- Every plan over rolled-up time walks past the leaves of all samples, also an exact one. At the target that would be tens of thousands a year.
