# Druid's sketches as stored values

## The problem

An ad exchange sells reach, and Druid keeps its old reach only as theta sketches and HLLs. Release 0.4.1 could load neither, so Druid could never be switched off.
Its own sketch has another hash and cannot intersect. `THETA_SKETCH_INTERSECT` was computed exactly, by inclusion and exclusion over distinct counts, and so got `rows_gone`
after a roll-up. Subtracting approximate counts by hand was 1% to 19% off in one trial. [The reference](../docs/reference/sketches.md) says what exists now.

## The choices

Only the chosen ways were built. The others were weighed by reasoning.

| Question | Chosen | The other way, and why not |
|---|---|---|
| Who implements the sketches? | Apache's `datasketches` crate, behind `types/src/datasketch` | Our own kernels could hash a dictionary's strings once, and would be faster. But a hash or a table of corrections that is slightly off merges old and new days wrongly, and silently |
| How does a column store one? | As Base64, in a string column | A binary column saves a quarter of the bytes and the decoding, but every format, protocol and export would need a new kind. Summaries keep bytes, and they are what lasts |
| How do events get into that column? | By `"as": "TO_THETA(user)"`, a sketch of one value in each row | A plain column beside the column of sketches is faster to scan, and works too. But Druid's dashboards name one column for both old and new time |
| Does such a column take plain values? | No | It would have to guess whether a string is a damaged sketch or a user's id |
| Which type does `baton infer` give the input? | `json`, which keeps each event's own | A spec has no types, and Druid hashes 7 and `"7"` differently. A wrong guess would count every returning user twice |
| Sizes | Always Druid's defaults | A size in the function would make a summary miss each query that names another. The price is that a history of larger sketches loses precision when it is united |
| Which estimate of an HLL? | The composite one, from the registers alone | The library's default depends on the order of the values, so two replicas would disagree. Druid uses the composite one too, once it has merged two sketches |
| A damaged sketch | Refused where rows are made, and again when a loaded file is checked | Refusing it in queries would let one row fail a dashboard for good |

### When a sketch is really made

`THETA_SKETCH_ESTIMATE(DS_THETA(x))` already had a meaning, and rolled-up days of 0.4.1 keep the summaries that answer it. Always making real sketches would have
turned those into `rows_gone`, and exact intersections into estimates. So the former rewriting stays wherever it applied, with two exceptions:

- If a declared summary keeps that sketch of the column, unions use it. Otherwise the summary would serve no query until the raw rows were gone.
- A query that gets `rows_gone` from a table that keeps sketches is planned again with sketches everywhere. The engine already tried other dialects so.

The rewriter works on syntax, and cannot tell a column of sketches from a plain one. Looking its name up in the tables would be a guess. Rewriting the typed plan would
have changed what existing texts compile to. So a text that names a sketch is resolved twice, and the first plan only supplies the types (`sql/src/rewrite/sketch_forms.rs`).
The plan cache hides that from a refresh. Values are told apart by their text, so a plain `x` beside a subquery's sketch `x` is also sketched.

## What tests and reading found

- `testing/datasketches/Fixtures.java` writes bytes and estimates with the Java library in the version that Druid uses. Estimates and bounds agree to 12 digits, for every type of value and every stored form.
  Four of Druid's recorded answers that were refused before now agree as well.
- Flipping the bits of those bytes found an unchecked addition in the crate, from an HLL whose least register is above 240. Reading its source found that 12 bytes can make it allocate a megabyte, and that it
  believes the sums in an HLL's header. All three are refused now.
- `testing/bugs/repro/promise_sketches.py` has an oracle with its own MurmurHash3 and byte layouts, and tries each other feature and killed nodes. It found that replies wrote a sketch without quotes, since the
  encoder took every unknown type for JSON. The audit's roll-ups keep a theta sketch too. The simulation has neither sketches nor grains.
- Any literal before the operands of a set operation was taken for its size and dropped. That became a wrong answer once a string could be a sketch.

## What it costs

On one core, fully optimised, as the best of seven runs on a busy machine:

| Nanoseconds | Theta | HLL |
|---|--:|--:|
| Adding a long; a string of 17 bytes | 24; 32 | 13; 48 |
| Making, checking and adding a row's sketch of one value | 230, 200, 170 | 170, 260, 140 |
| Adding a summary's cell of 50,000 values, which has 104 KB or 2 KB | 85,000 | 9,800 |
| Estimating 50,000 values | 300,000 | 12 |

Widening ASCII directly took the HLL's strings from 153 ns to 48. Trimming a copy, instead of uniting it with nothing, took theta's estimate from 750 µs to 300.

The next table is from `journal/measurements/stored_sketches.py`, before those two changes. It has 4 million rows in 30 days, a million users and 100 uneven advertisers. Figures are milliseconds, and medians of five.
**Baton's crates had optimisation level 1, and the machine a load of about 70 on 32 cores,** so only the ratios count.

| Query | Raw: scans' CPU | Rolled up: scans' CPU | HTTP, uncached | HTTP, refreshed | PostgreSQL, refreshed |
|---|--:|--:|--:|--:|--:|
| `APPROX_COUNT_DISTINCT`, for comparison | 32 | 13 | 22 | 2.2 | 0.2 |
| Theta of values | 129 | 13 | 18 | 0.6 | 0.2 |
| HLL of values | 67 | 19 | 27 | 0.9 | 0.2 |
| Theta of a column of sketches | **1,183** | 16 | 21 | 1.0 | 0.2 |
| Top ten advertisers by theta | 462 | 68 | 267 | 1.0 | 1.7 |
| Overlap of two advertisers | 47, exact | 11 | 37 | 4.8 | 4.0 |
| Daily reach in a sliding window | 74 | 13 | 43 | 8.2 | 6.7 |
| Hourly sums in a sliding window | 17 | 0.9 | 5.2 | 2.6 | 1.5 |

On 20,000 rows each took under 6 ms of scans' CPU, and under 7 ms when refreshed. The last three columns are of rolled-up days.

## What is left

- **A raw column of one-value sketches is 37 times dearer to scan than Baton's own count of the plain value.** Each row is decoded and parsed. Remembering a dictionary's entries, or a short cut for sketches of one value, should
  take most of that away. Until then such a table wants its summary from the start.
- **Thin cells make a roll-up larger than its rows.** That table had 58 MB of rows and 246 MB of leaves, with four sketches at three levels. A theta sketch takes 7 bytes a value until it is full. A grain of `1d` keeps one level.
- An overlap of rolled-up days is first planned as exact and refused, at every refresh. One whose result is too large for a broker gets no second plan, and so fails.
- A load takes about as long for `TO_THETA` as for `MD5`, since it evaluates computed columns row by row.
- A column of sketches cannot forget a person, though a theta sketch could lose a hash that the request named.
- Moving frames of windows, `hyperUnique`, and sketches of quantiles as values are refused.

## Not tested

No test restores or expires a table with a column of sketches, so the reference's claim that those work as for any column rests on reading. An upgrade has only a test of the format's gate.
Sketches were loaded only as Base64, and never as raw bytes from Avro, Protobuf or Parquet.
