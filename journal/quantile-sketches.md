# Which sketch for quantiles?

Our sketch bounds an answer's *value*, to 0.2%. It does not bound its *rank*: [a narrow peak among spread values](bugs/sql_quantile_of_a_peak_is_far_from_its_rank.md)
is one bucket, so one city's latitudes can have the same p25 and median. That page shows that no rule for dropping bits helps. This one compares other kinds of sketch.

## The candidates

| Name | What it is |
|---|---|
| Today | Counts of values that have lost their last bits |
| With N hashed | Today's, and the N distinct values with the least hashes, with their counts. They place the answer within its bucket. The earlier page missed this way, which also depends on the values alone |
| q-digest | Ranges of a double's bits, which stay narrow where the mass is, and never get wider than today's buckets |
| KLL, t-digest | Those of Apache DataSketches 5.2.0, with k = 400 and k = 200 |
| With KLL, with t-digest | The same, but kept within 0.2% of today's answer |

[measurements/quantile_sketches.py](measurements/quantile_sketches.py) models them. It asks for 100 quantiles, from the p1 to the p99.9, of the same values merged in three ways:
at once, in 24 random parts, and in 24 sorted parts. Each cell has **the worst error of rank in percent, the worst error of value in percent, the stored kB, and how many of the
100 answers differed between the three ways.** It is one run, and KLL draws random numbers of its own. Speed was not measured, since none was built in Rust.

| 1,500 values | Today | With 256 hashed | With 4,096 hashed | q-digest | KLL | With KLL | t-digest | With t-digest |
|---|---|---|---|---|---|---|---|---|
| Even | 0.2, 0.2, 1.9, 0 | 0.2, 0.2, 3.9, 0 | 0.0, 0.0, 13.3, 0 | 0.1, 0.1, 3.0, 51 | 0.2, 15.8, 4.3, 96 | 0.2, 0.3, 6.2, 88 | 1.8, 16.6, 3.4, 96 | 0.4, 0.4, 5.3, 80 |
| Bell | 0.0, 0.0, 11.0, 0 | 0.0, 0.0, 11.0, 0 | 0.0, 0.0, 11.0, 0 | 0.1, 0.1, 3.0, 61 | 0.3, 4.7, 4.3, 100 | 0.1, 0.2, 15.4, 94 | 2.0, 1.6, 3.3, 96 | 0.8, 0.2, 14.3, 87 |
| Latencies | 0.2, 0.2, 1.9, 0 | 0.2, 0.2, 3.9, 0 | 0.0, 0.2, 13.4, 0 | 0.1, 0.1, 3.0, 46 | 0.2, 65.9, 4.3, 97 | 0.2, 0.3, 6.2, 93 | 1.8, 3.8, 3.3, 96 | 0.4, 0.4, 5.2, 80 |
| Whole milliseconds | 0.0, 0.0, 0.4, 0 | 0.0, 0.0, 0.4, 0 | 0.0, 0.0, 0.4, 0 | 0.5, 0.1, 1.9, 29 | 0.1, 23.9, 4.3, 29 | 0.3, 0.2, 4.8, 34 | 1.8, 9.1, 3.3, 96 | 1.5, 0.2, 3.7, 72 |
| Pareto sizes | 0.3, 0.2, 1.8, 0 | 0.3, 0.2, 3.8, 0 | 0.0, 0.0, 13.2, 0 | 0.1, 0.1, 3.0, 47 | 0.2, 70.3, 4.3, 96 | 0.3, 0.3, 6.1, 98 | 1.8, 8.2, 3.3, 97 | 0.7, 0.4, 5.1, 74 |
| Two bells | 0.0, 0.0, 10.9, 0 | 0.0, 0.0, 10.9, 0 | 0.0, 0.0, 10.9, 0 | 0.1, 0.1, 3.1, 65 | 0.3, 5.9, 4.3, 100 | 0.2, 0.2, 15.2, 95 | 1.7, 8813.3, 3.3, 97 | 1.0, 0.2, 14.2, 93 |
| Statuses | 0.0, 0.0, 0.0, 0 | 0.0, 0.0, 0.0, 0 | 0.0, 0.0, 0.0, 0 | 0.1, 0.0, 0.1, 1 | 0.0, 50.5, 4.3, 1 | 0.0, 0.2, 4.4, 0 | 0.3, 25.2, 3.5, 2 | 0.3, 0.2, 3.5, 1 |
| Timeouts | 4.6, 0.2, 2.1, 0 | 1.1, 0.2, 4.1, 0 | 0.0, 0.0, 13.6, 0 | 0.1, 0.1, 3.1, 37 | 0.2, 11.8, 4.3, 99 | 0.2, 0.4, 6.4, 91 | 1.8, 25.2, 3.4, 96 | 0.3, 0.4, 5.5, 74 |
| Latitudes | 0.0, 0.0, 9.2, 0 | 0.0, 0.0, 9.2, 0 | 0.0, 0.0, 9.2, 0 | 0.3, 0.1, 3.1, 92 | 0.2, 214.7, 4.3, 97 | 0.3, 0.2, 13.5, 93 | 1.7, 230.0, 3.4, 97 | 1.7, 0.2, 12.5, 96 |
| Epoch times | 0.0, 0.0, 4.6, 0 | 0.0, 0.0, 4.6, 0 | 0.0, 0.0, 4.6, 0 | 0.6, 0.0, 3.1, 96 | 0.3, 0.6, 4.3, 94 | 0.3, 0.2, 9.0, 97 | 1.7, 0.5, 3.3, 96 | 1.7, 0.2, 8.0, 96 |

| 1,000,000 values | Today | With 256 hashed | With 4,096 hashed | q-digest | KLL | With KLL | t-digest | With t-digest |
|---|---|---|---|---|---|---|---|---|
| Even | 0.1, 0.1, 11.8, 0 | 0.2, 0.2, 13.8, 0 | 0.1, 0.2, 41.8, 0 | 0.0, 0.1, 17.0, 34 | 0.4, 12.3, 9.1, 100 | 0.2, 0.3, 20.9, 95 | 2.5, 10.9, 4.3, 100 | 0.3, 0.3, 16.1, 86 |
| Bell | 0.3, 0.2, 4.6, 0 | 0.3, 0.2, 6.6, 0 | 0.1, 0.1, 33.6, 0 | 0.0, 0.1, 11.5, 42 | 0.3, 10.4, 9.1, 100 | 0.3, 0.3, 13.6, 100 | 2.6, 2.2, 4.3, 100 | 0.6, 0.4, 8.9, 86 |
| Latencies | 0.1, 0.2, 8.6, 0 | 0.1, 0.2, 10.6, 0 | 0.1, 0.2, 38.7, 0 | 0.0, 0.1, 12.8, 18 | 0.3, 35.8, 9.1, 100 | 0.2, 0.3, 17.6, 99 | 2.6, 4.6, 4.4, 100 | 0.2, 0.4, 12.9, 76 |
| Whole milliseconds | 0.0, 0.0, 1.9, 0 | 0.0, 0.0, 4.0, 0 | 0.0, 0.0, 8.5, 0 | 0.0, 0.1, 3.1, 1 | 0.2, 21.3, 9.1, 44 | 0.2, 0.2, 10.9, 34 | 2.8, 5.4, 4.3, 100 | 1.3, 0.2, 6.1, 66 |
| Pareto sizes | 0.1, 0.2, 10.9, 0 | 0.1, 0.3, 12.9, 0 | 0.1, 0.1, 40.8, 0 | 0.0, 0.1, 16.6, 27 | 0.3, 546.2, 9.1, 100 | 0.2, 0.4, 20.0, 90 | 2.6, 9.4, 4.3, 100 | 0.3, 0.4, 15.3, 76 |
| Two bells | 0.4, 0.2, 2.8, 0 | 0.5, 0.2, 4.8, 0 | 0.1, 0.1, 31.7, 0 | 0.1, 0.1, 10.4, 50 | 0.3, 3.3, 9.1, 100 | 0.2, 0.4, 11.9, 98 | 2.6, 9099.6, 4.3, 100 | 0.9, 0.4, 7.1, 89 |
| Statuses | 0.0, 0.0, 0.0, 0 | 0.0, 0.0, 0.0, 0 | 0.0, 0.0, 0.0, 0 | 0.0, 0.0, 0.1, 0 | 0.0, 33.6, 9.1, 2 | 0.0, 0.2, 9.1, 1 | 1.0, 32.9, 4.0, 5 | 1.0, 0.2, 4.0, 3 |
| Timeouts | 4.9, 0.2, 11.9, 0 | 0.4, 0.3, 13.9, 0 | 0.1, 0.3, 42.2, 0 | 0.1, 0.1, 15.5, 11 | 0.3, 95.3, 9.1, 100 | 0.1, 0.4, 20.9, 95 | 2.6, 82.7, 4.3, 100 | 0.3, 0.4, 16.2, 75 |
| Latitudes | 71.7, 0.1, 10.9, 0 | 5.2, 0.1, 12.6, 0 | 1.0, 0.1, 35.6, 0 | 0.1, 0.1, 20.8, 88 | 0.3, 62.8, 9.1, 100 | 0.3, 0.3, 20.0, 98 | 2.6, 38.7, 4.3, 100 | 2.6, 0.3, 15.2, 100 |
| Epoch times | 94.0, 0.0, 2.4, 0 | 5.0, 0.0, 3.7, 0 | 1.2, 0.0, 21.7, 0 | 0.2, 0.0, 10.5, 96 | 0.4, 0.5, 9.1, 100 | 0.3, 0.2, 11.4, 100 | 2.6, 0.8, 4.4, 100 | 2.6, 0.2, 6.7, 100 |

## The decision

Today's sketch stays.

- **The q-digest is the most accurate,** with both bounds on all ten distributions, mostly for 1.3 to 4.4 times the bytes at a million values. But on ordinary latencies 18 to 46 of its 100
  answers depend on the order of merges. A dashboard's p99 of a closed day would move with the cache, a compaction, or which server replies first. That
  breaks "summaries and caches never change an answer" for everybody, and with it each check that compares two ways to an answer.
- **KLL and t-digest** do the same to nearly every answer. Alone, they are also far off in value: KLL by 36% on latencies, and t-digest by a factor of 90 between two bells.
- **Hashed values** keep answers stable, and were the hope. 256 of them cut the peaks' error from 72 and 94% to 5%, but 4,096 still miss 0.8%, at three to eleven times the bytes.
  The error falls only with the root of their number. On latencies and sizes they gain next to nothing, and even 256 double a cell of 1,500 values. Cells of that size have
  [kept days from being rolled up](bugs/sql_fine_quantiles_outgrow_roll_up.md) before. They also loosen the bound on the value, to 0.3%, and stored sketches have none.

The model also showed a milder case that we had not known: timeouts near 30,000 ms among ordinary latencies are 4.9% off in rank. There the value is what
matters, and it is within 0.2%, as on every distribution. For even values and bells the rank was within 0.4%, against the documented 0.8%.
`a_quantile_of_a_narrow_peak_among_spread_values_is_near_its_value` holds the real sketch to its bound.
