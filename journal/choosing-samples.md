# Choosing a table's samples

An [estimate](../docs/reference/estimates.md) may read a fixed number of rows. If its filter can skip the rows of other tenants, it reads a denser level, and is more
precise. A table's owner should not have to know that, so [tuning](../docs/guides/tuning.md#samples) chooses the orders, the weights and the columns that are sampled by value.

## One order with indexes, or a copy for each key

This is trade-off 5 of the second round, together with the step between levels. The analysts of `adx` pick an advertiser, a publisher, a country or an ad size.
Each design had 160 million rows (2.9 GB), the same two weights, a sample of users, and a budget of a million rows:

```sh
M="scripts/measure-estimates target/release/baton /tmp/c $YARDSTICK/workloads/adx"
$M load --rows 160e6 --declare '{"replicas": 1, "tuning": "off", "samples": {
  "weights": [{"column": "cost_micros", "scale": 2048}, {"column": "bid_micros", "scale": 32768}], "distinct": ["user_id"],
  "orders": [{"sort_by": ["ad_size"], "indexes": ["advertiser", "publisher", "country"]}]}}'
$M accuracy --queries 400 --estimate-rows 1e6 && $M cost --queries 500 --estimate-rows 1e6
```

The error is that of 254 estimated totals: the median, and the worst twentieth. The top 100 are the median of 48 queries each. There was one run of each
design, and loads differ in their draws, so a few places in a top 100 mean nothing.

| Design | Samples, in % of the raw bytes | Error of a total, % | Right of the top 100 domains; campaigns | CPU for the domains, ms |
|---|---|---|---|---|
| In order of time | 43 | 2.4 / 82 | 63; 43 | 6 |
| One order, three indexes | 49 | 1.6 / 17 | 78; 62 | 16 |
| Two orders, two indexes on the first | 91 | 1.6 / 82 | 80; 50 | 15 |
| Four copies | 166 | **0.87** / 15 | 83; 70 | 19 |
| **One order with indexes, and three copies without the densest level** | 66 | 1.1 / 15 | 76; 59 | 21 |
| Steps of 16: one order, three indexes | 28 | 1.7 / 34 | 63; 53 | 13 |
| Steps of 16: four copies | 95 | 1.2 / 26 | 80; 72 | 19 |

**Copies are the most precise, and cost more than the table itself.** A row that an index finds counts for 20 in the budget, so an index helps a small tenant and does
nothing for one with a twentieth of the rows. But seven eighths of a copy's bytes are its densest level. So that level is now kept in the first order alone, with indexes,
and the others in every order. Beside indexes alone, that has two thirds of the copies' gain in totals for a seventh of their extra bytes. It gained nothing for the top 100 here, where many queries
read the densest level. The larger a table is, the fewer do. Copies at every level are in 21df610, "samples: store them in the forest, and choose a level by a pilot".

**Steps of 8 stay.** Steps of 16 save 43% of the bytes, but the worst twentieth of the errors is nearly twice as large, since a query may get a sixteenth of its budget.
They are the better choice where disk is short, and are three constants away: d0722e4, "samples: steps of 16 between levels, as they were measured".

## What tuning goes by

- **Scans of samples are kept apart from the others.** Their sums of squares and their condition on the draw would otherwise become summaries.
- **Orders minimise the geometric mean of the share of rows that is read.** With an arithmetic mean, the one query in ten that has no filter decides alone.
- **A weight's scale is not the column's mean,** which the design began with. By the columns' distributions, a scale at the mean about doubles the rows that are kept. Tuning minimises the variance of a count and a sum, times
  the rows that are read, times the rows that are stored. On `adx` it gives `cost_micros` 2,048, about three times its mean, and expects 29% of the error for 29% more rows.
- **A pause that doubles** keeps samples from being built again and again. In the test, traffic that changes every five minutes for three hours causes at most seven changes.
- **Samples have a budget of their own.** In one budget with summaries, the analysts' first estimates would displace what dashboards depend on.

## Wrong guesses

- The first model had an indexed row cost 4, where the planner counts 20. It now takes the planner's number.
- A sampled row was taken to be as large as a raw one. Samples that were reckoned at 49% of the raw bytes took 70%, so it now counts for 1.4.
- The first measurements tuned the table with 1,000 queries, each asked many times. Tuning took `latency_ms > 24` for a constant and built summaries on it. The script now draws 100,000.
- The default budget of one server was 4.6 million rows. That gave totals an error of 1.0% for 15 ms of CPU time, and it was raised ([the figures](measurements/estimates.md)).

## Not done

- Only `=` and `IN` count as picking values. A prefix such as `category LIKE 'toys/%'` could use an order too.
- An order has one column. A second one would serve pairs of filters, but the choice of a level counts only the first.
- Sizes are reckoned from shares of the rows, and not checked against the files as those of summaries are.
