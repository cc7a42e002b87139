# Bounds that hold

An analyst's query over a year cannot read the year, so it may read a [sample](../docs/concepts/samples.md). Scaling the sample up is easy. The problem is to
say how far off the result may be, since a bound that does not hold is one more way to be silently wrong. We asked for 95% coverage in every kind of
group, with a total's interval at most three times as wide as a plain sample's. [docs/reference/estimates.md](../docs/reference/estimates.md) has the formulas that we chose.

The figures here are from made-up populations that are sampled 1 in 16, a thousand times each, or thirty times for a top-N. These repeat them:

```sh
cargo test --release --workspace --lib estimate::statistics -- --nocapture    # the formulas alone
cargo test --release --workspace --test sql estimates -- --nocapture          # through SQL, on real segments
```

## A sample cannot tell what it missed

The textbook interval takes its variance from the sample. A sample that has missed the large rows has both a low estimate and a low variance.
For a sum of 12,000 values from a Pareto distribution with the exponent 1.2:

| The interval allows for | Coverage |
|---|--:|
| Nothing that was missed | 69% |
| More rows like the sample's largest | 91% |
| More rows like the column's true largest | 100% |

The second needs nothing but the sample, and was tempting. It also fails outright on one huge row. So the catalog keeps each numeric
column's range, widened by every checkpoint and load. There is one range for the whole table, because a range for each file would grow the
catalog with files times columns, and would have to survive roll-up. The price is that one outlier widens every sum of its column for good.

The cure for that is a weight, which tuning gives to summed columns. Widths against a plain sample of as many rows, with its true variance, over 100,000 rows:

| Values | Without weights | With them |
|---|--:|--:|
| Ones | 1.16 | 1.16 |
| Log-uniform over a factor of 400 | 1.18 | 0.90 |
| Both signs | 1.18 | 1.08 |
| 10, with rare refunds of 2,000 | 1.32 | 0.11 |
| Pareto | **4.39** | 0.07 |

**Unweighted Pareto misses the aim of three.** We kept the honest width. Over seven distributions, five sizes from 5 to 12,000 rows, and
both kinds of sample, the lowest coverage of a sum, a count or an average was 96.9%.

With 1.96 deviations a large group is covered exactly 95% of the time, so half of all measurements would come out below the promise. We use 2.25, which is 15% wider.

## Ratios

Dividing the bounds of a sum by those of a count is correct, but both err together, and that cancels. It was 1.9 times as wide as Fieller's method for
log-uniform values, and 3,400 times for values between 999 and 1,001. For values that vary widely it was only 1.03 to 1.15 times. So a ratio of two totals
gets Fieller's method, for one more sum in the scan. All other expressions use interval arithmetic.

## Winners

The top 20 of 300 equal groups are the 20 luckiest. Their ordinary bounds held 91.7% of the time, and 94.5% when the groups' sizes fell gently. The usual correction
needs the number of groups, which a top-N that runs on the data nodes never learns. Conditioning on having beaten the first loser needs only one more
row. With that the bounds held 99.8% and 99.7% of the time. A row that is far ahead keeps its ordinary bounds.

## Where the work is done

An estimate could have been a rewritten plan for DataFusion. But the level depends on the window and the version, so that plan could not be cached.
The cached plan instead has the exact scan and, beside it, the query's expressions over its groups. Each run chooses the samples and builds the scans from those.
So only arithmetic, `ORDER BY` and `LIMIT` can stand above an estimate. For `HAVING` or a join we would not know what the bounds mean anyway.

A query that cannot be estimated is answered exactly, so that allowing estimates never breaks a query that worked. It is refused only if it set its own limit on rows.

Where summaries answer most of a window, only the rest is sampled. With a twentieth of the rows left to the sample, the bounds became more than twice as narrow.
We had expected at least three times, but the allowance for missed rows does not shrink. A top-N is not mixed, because its two scans would have to bring
all their groups to the broker. We did not measure where that would pay.

A user with a row filter gets no estimates. The level tells how many rows all users have, and the bounds how large their values get. A level from the user's
own rows, and sums only of columns with a declared weight, would tell nothing. That has not been built.

## Wrong guesses

- **The default budget** first fell with the root of the number of servers, to 4.6 million rows for one. On 320 million rows of ad events the median error of a total
  was then 1.0%, and 85 of a top 100 were right, for only 15 ms of CPU a query. It now starts at 20 million.
- **Treating estimates as ordinary values** let one thin group fail a whole query for cost per click, with a division by zero. And a query on `__draw` was
  estimated like any other, with bounds that were wrong by a factor of eight: it is the one column that is not independent of the sample. Both were found by hand.
- **The catalog takes the ranges out of a file's description**, to keep them only once. An ingester knew its own checkpoint by comparing whole descriptions, so it
  took each for a rival's, paused, and read again. Answers stayed right, so neither the tests nor the simulation noticed. ebedc5a fixed it, with a test.

## The formulas as built

- **Counts and sums.** The variance is `V` = Σ `u (u − 1) x²`. A sample that has missed the large rows understates it, so the upper
  end lies `z²M/2 + z √(V + z²M²/4)` above the estimate, where `M` is the most that `u x` can be for any row. The lower end is the
  same with the most that `−u x` can be, and is not below the number of kept rows for a count, or below 0 for a sum without negative
  values.
- **`M`** comes from the least and greatest value that each column of the table has ever had, which the catalog keeps, rounded
  outwards by at most an eighth. For a weighted column it is at most the scale times 2^level. **One huge value therefore widens the
  bounds of every sum of its column, even after it is deleted, until that column has a weight.**
- **Averages, and ratios of two counts or sums,** use Fieller's method: the ratios `r` for which the bounds on the sum of `x − r y`
  hold zero. With fewer than about six kept rows they are one total's bounds over the other's. An average's stay within its column's
  range.
- **Quantiles** lie between two quantiles of the sample, whose ranks follow from the binomial distribution, widened by the sketch's 0.8%.
- **Distinct counts** are counts of values, with the sketch's standard error of 1.15% added.
- **Other expressions** get every value that their inputs' bounds allow.
- **The winners of a top-N** have partly won by luck. For a row that stands `g` deviations clear of the first row left out, `z` is
  `(8.8 + g²) / 2g`, at most 6, for `g` up to 3. It is then 3 until `g` is 4.5, and 2.25 beyond. That holds for all of the row's cells.
- **An unseen group** has at most 20.8 `M`. A larger one goes unseen less than once in a billion times.
- **A row is certain** if its low end is above the high end, at `z` = 6, of any group whose estimate is no more than the first loser's.
