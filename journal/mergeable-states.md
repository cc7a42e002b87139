# States that merge, for variances, `LATEST` and percentiles

## The problem

At 0cc2578, `STDDEV` over eight groups sent every row to the broker, and was refused from about 10 million rows. So were `CORR` and
`MEDIAN`. `LATEST(x)` was a group-by of the keys and `x` with `MAX(__time)`, so it made a group of nearly every row: 8 s on 18 million rows,
where DuckDB takes 0.7. No summary could keep the state of any of them.

## Moments

| State | Verdict |
|---|---|
| Sums of values and of squares | Not built. Near 1e15 a square's last digit is 1e14, so a spread of 1 is lost whole |
| A running mean and the squares around it, as in DataFusion | What ran before. Near 1e15 the mean is rounded to eighths: it gave a deviation of 2.853 for 2.829 |
| Exact sums of longs in 256 bits | Not built. It could be subtracted, and would not depend on the order. But doubles need a second state anyway |
| **Sums of the distances from an origin near the mean** | Chosen |

The origin starts as a group's first value. That alone would lose digits if the first value is an outlier. So whenever the count reaches a power of
two, and after each merge, an origin that is over a standard deviation from the mean moves towards it. The step has five significant bits. Sums of
small whole numbers therefore stay exact, and their variance is the same however the rows were split. That lets the generated queries compare plans with no new tolerance.

Like a sum of doubles, the state cannot be subtracted. After a deletion, the buckets with a match are read from raw rows until they are rebuilt.

Below a join or grouping sets, the scan gives each finer group's state as a short string, and an aggregate of our own merges those. The same aggregate takes
rows where nothing can be pushed down, as during an upgrade. Windows and `DISTINCT` keep their former code.

## Picked values

The state is a time and a value. A tie goes to the greatest value for `LATEST` and the least for `EARLIEST`, and null loses. The offset would be a better
judge of corrections, but loaded rows have none, and partitions' offsets do not compare. The price is that two calls may pick from different rows of a tie.

The former plan could read `LATEST(key)` from a summary with `MAX(__time)`, and rolled-up days may have nothing else. So the new function is served by
such a summary too. A summary with `LATEST(x)` also keeps `MAX(__time)`, which the step above a join needs.

## Exact percentiles

They have no bounded state. The scan groups by the value and counts, and an aggregate above it selects by those counts. That needs no new function in scans, and
gets the cache, partitioning, and summaries that have the value as a key. It loses against sending rows when nearly all values differ, and the planner cannot tell.
It is chosen all the same, since rows are refused from 10 million. Not tried: a first pass with a sketch, which would narrow the values that a second must count.

## What each gains

Milliseconds of CPU in all of a cluster's processes, as the range of three alternating runs without the cache. The machine was busy, with a load of 25 to 70 on 32 cores.
There are 8 countries and 20,000 campaigns, both uneven. The answers agreed wherever both sides gave one.
**The old side was fully optimised, and the new was not:** its scans had level 1, and its SQL crate level 0.

| Query | 5 million rows, before | after | 18 million, before | after |
|---|---|---|---|---|
| `STDDEV` by country | 550–600 | 40–100 | refused | 170–240 |
| `CORR` by country | 770–780 | 70–110 | refused | 230–240 |
| `LATEST` of a long, by country | 400–470 | 50–80 | 1,070–1,150 | 210–290 |
| `LATEST` of a long, by campaign | 1,740–2,050 | 80–140 | 10,190–10,950 | 260–380 |
| `LATEST` of 8 strings, by campaign | 120–200 | **210–300** | 230–710 | 590–700 |
| `MEDIAN` of 3,000 values, by country | 520–600 | 80–110 | refused | 210–240 |
| `MEDIAN` of 160,000 values, by country | 560–590 | **940–1,000** | refused | 2,530–2,820 |
| `MEDIAN` of 160,000 values, by campaign | 680–740 | **5,910–6,510** | refused | 39,270–43,620 |
| `MEDIAN` of values that all differ, by country | 760–840 | **3,790–4,200** | refused | 24,790–25,520 |

To see how much of the medians' loss is the build's, the old binary ran a plan of the same shape, written as a subquery that counts by value. For the last four rows
it took 30–50, 490–530, 1,960–2,050 and 1,490–1,800 ms on 5 million rows. So the worst case should be about three times the former cost.

Two builds of the lighter kind, from before and after, ran five times each on 18 million rows. `SUM`, `MAX` and a distinct count by country took 440–630 and
450–640 ms. `SUM`, `AVG` and `MIN` by campaign took 450–540 and 440–520. So the other aggregates show no change. `STDDEV` above a join went from refused to 520–620.

## What the tests found

- The four new states had no arm in the merge of partials, whose last arm panics. The generated scans and queries both found it.
- A covariance with an infinity was infinite or NaN, depending on the order of the rows. It is now always NaN.
- The two-step plan did not ask whether all nodes know a function, since none had been new before. During an upgrade `STDDEV` was refused.
  Only the script with real nodes of 0.3.1 found that. The check is now in the one function that translates aggregates.
- `MEDIAN(NULL)` panicked, because its argument is not cast to a double.
