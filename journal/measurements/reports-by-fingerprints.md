# `shop` and `traces` with fingerprints

The question was what [fingerprints](../fingerprints.md) and kept verdicts of `LIKE` do for the two mixes that have reports. The old build is 9275d310, and the new one 78ebae85.

**Both mixes take about a quarter less CPU time, and pass at one and a half to two times the rate. But the rate within the limits rose only for `shop`, and both aims are missed.**
None of 958 checked answers was wrong.

| Median of three runs (and their range) | `shop`, old | New | `traces`, old | New |
|---|--:|--:|--:|--:|
| **Queries/s within the limits** | 250 (250 to 500) | **500** (250 to 500) | 1,000 (750 to 1,000) | **1,000** (in all) |
| The aim | | 1,500 | | 2,500 |
| The highest step that passed | 500 (500 to 750) | 1,000 (750 to 1,000) | 1,000 (in all) | 1,500 (in all) |
| Cores in use, at 500/s of `shop` and 1,000/s of `traces` | 9.5 (9.2 to 10.2) | 7.6 (7.3 to 7.9) | 11.1 (9.2 to 11.3) | 7.8 (7.0 to 8.1) |
| Reports' p99 there, ms | 1,380 (988 to 4,794) | 613 (462 to 1,521) | 704 (578 to 1,099) | 295 (256 to 334) |
| Bytes a row, of one load: raw; in all | 32; 72.4 | 32; 72.4 | 38.3; 65.7 | 38.3; 69.3 |

Reports still set both rates. At the next step the new build missed only their limit of a second. At the first step the nodes held up to 0.9 GiB more in `shop` and in `traces`, which we put down to the tables of fingerprints.

## Every run

Each cell has the three runs in order. A run ended at its first step that failed. An error ranks above every time, and all errors were refusals or timeouts of analysts' queries and reports. Dashboards' p99 never exceeded 25 ms.

| Mix | Queries/s | Cores, old | New | Reports' p99 in ms, old | New |
|---|--:|---|---|---|---|
| `shop` | 250 | 6.3, 4.8, 5.9 | 5.6, 4.3, 5.0 | 636, 693, 588 | 511, 378, 396 |
| | 500 | 9.2, 9.5, 10.2 | 7.3, 7.6, 7.9 | 1,380, 988, 4,794 | 613, 462, 1,521 |
| | 750 | 15.7, 16, 14.7 | 11, 12.6, 13.4 | errors, errors, 5,733 | 1,028, 2,587, 1,429 |
| | 1,000 | not run, not run, 16 | 15, 15.3, 15.3 | errors in the third | 8,255 with two errors, 5,620, 8,408 |
| `traces` | 750 | 8.2, 8.8, 7.0 | 6.0, 6.6, 6.3 | 412, 768, 411 | 216, 343, 352 |
| | 1,000 | 11.3, 11.1, 9.2 | 8.1, 7.8, 7.0 | 578, 1,099, 704 | 295, 334, 256 |
| | 1,500 | 16.1, 15.9, 16 | 14.4, 12.9, 13.6 | errors in all | 2,913, 1,104, 1,806 |
| | 2,000 | not run | 16, 16.1, 16.1 | | errors in all |

## The method

The machine had 32 virtual cores of an AMD EPYC, which waited under 2 s for the host in each run. Baton had 16, and the load generator and Kafka the others. Each table had 30 million rows on a RAM disk, and took 50,000 events/s.
The folders `old` and `new` are checkouts of the two commits, built as for [the comparison of `adx`](adx-with-live-shards.md#the-method), and `compare` is the function there. The four loads ran side by side, on eight cores each. The timed runs ran alone.

```sh
export YARDSTICK=FOLDER TUNING=auto TUNING_S=120 STEP_S=25 WARMUP_S=10 AWAIT_S=150
# For each WORKLOAD: `compare old PORT history 30e6 5141`, and then a load of each side as there.
for run in 1 2 3; do for side in old new; do
  SEED=$run WORKLOAD=shop compare $side PORT round $side mixed:250,500,750,1000
  SEED=$run WORKLOAD=traces compare $side PORT round $side mixed:750,1000,1500,2000
done; done
```

## What this does not show

- **What each change gains by itself.** All that lies between the two commits was measured together, and each build tuned once. Both chose the same sort keys.
- **Where the limit of `traces` lies** between 1,000 and 1,500 queries/s.
- **`adx` and `portal`,** for which nothing here was expected to change much.
