# The four mixes with bare tables

Each section had a fresh AMD EPYC of 32 virtual cores, so compare only within a section. [The performance page](../../docs/performance.md) has the commands.
Tables were loaded side by side, and tuned by 150 s of queries at 50 a second, with the backfill's limit lifted to save time. The timed rounds had default settings and
ran alone. No checked answer was wrong. A step reads `rate: cores, the worst class's p99 in ms`.

## What limits the rates, at c1fc2928

One run in steps of 20 s, with the history's seeds 5101 to 5104.

| Workload | Steps |
|---|---|
| `adx`, 150 million rows | 3,000: 7.0, 77. 6,000: 14.0, 300. 9,000: analysts refused |
| `portal`, 100 million | 100: 2.2, 121. 200: 3.7, 144. 400: 7.0, 136. 800: 14.2, 510. 1,600: analysts refused |
| Its dashboards alone | 1,000: 2.3, 12. 3,000: 4.1, 11. 6,000: 7.6, 13 |
| `traces`, 50 million | 125: 2.4, 396. 250: 4.4, 497. 500: 8.8, 802. 1,000: reports timed out |
| `shop`, 50 million | 125: 3.1, 770. 250: 7.6, 1,269. 500: 14.1, 6,033. 1,000: both failed |

Dashboards' p99 stayed under 60 ms even in the steps that failed. A further panel of `portal` costs 1.06 ms, so its analysts take about 85% of the CPU.
Cheaper refreshes therefore cannot raise these rates. In `shop`, the report `unsold-listing-pages` takes 743 ms alone.

## Against 0.3.1, and one summary for many filters

`adx` with 150 million rows and the seed 5111, three turns each, in steps of 12 s. Neither newer build is the final code. Both had a cache of periods that was later taken out.

| Build | Cores at 3,000/s | At 6,000/s | The highest step within the limits |
|---|---|---|---|
| 0cc2578 | 9.3; 8.3; 8.7 | 14.7; 15.3; 15.2 | 6,000 each time, and no higher one was tried |
| With the cache of periods | 8.7; 8.1; 7.8 | 14.5; 14.5; 12.5 | 3,000; 3,000; 9,000 |
| Also with a summary for a question under many filters | 8.3; 7.6; 7.8 | 13.7; 14.2; 12.6 | 6,000; 9,000; 9,000 |

That summary's gain in CPU lies within the spread. The middle build twice missed the step of 6,000 that 0cc2578 always held: once analysts' p99 was 1,414 ms, and once 39 were refused.

## Beside ClickHouse, at eb8dd1fa

One run in steps of 12 s, with the seeds 5121 to 5124. Two more were planned, but time ran out. During `adx`, the virtual cores waited 141 s for the host, and otherwise at most 18 s.

| Workload | Baton | ClickHouse |
|---|---|---|
| `adx` | 3,000: 10.7, 287. 6,000: 13.7, 324. 9,000: 279 errors | 300: 7.0, 419, with dashboards at 106. 600: 10.9, 956. 900: 14.9, 1,964 |
| `portal` | 400: 8.5, 271. 800: 12.9, 783. 1,200: 55 errors | 100: 14.0, 3,188 |
| `traces` | 500: 6.1, 277. 750: 8.9, 501. 1,000: 14.6, 4,729. 1,500: 175 errors | 200: 5.6, 420. 400: 11.9, 921. 600: 15.2, 4,895 |
| `shop` | 250: 5.0, 576. 500: 9.5, 1,442. 750: 12.3, 1,856. 1,000: 28 errors | 100: 3.7, 408. 200: 5.0, 484. 400: 11.9, 666. 600: 14.9, 2,985 |

The steps differ, so Baton was not tried at the 400 of `shop` that ClickHouse held. From raw rows, the medians of three were these, in ms and in the workloads' order:

| | Baton | ClickHouse |
|---|---|---|
| `adx`: mean of all; analysts | 28.4; 46, 40, 50, 27, 29 | 58.0; 64, 38, 98, 73, 64 |
| `portal`: likewise | 21.3; 40, 84, 49, 92 | 41.7; 170, 389, 115, 354 |
| `traces`: likewise, and reports | 22.4; 17, 14, 15, 16, 7; 307, 78, 124, 143 | 36.5; 21, 21, 25, 18, 21; 164, 134, 109, 261 |
| `shop`: likewise | 20.4; 33, 19, 22, 18; 94, 82, 104, 332 | 46.6; 87, 65, 74, 78; 132, 144, 175, 279 |

## Other work, at a0615ed0

- **100 million keys.** A sum took 24.0 ms against a plain table's 11.6, and a group-by 77.1 against 42.3. A refresh took 15.9 ms, and the very first query 10.6 s.
- **Two and eight servers** of three cores took 771 and 438 ms in the geometric mean of 15 queries.
- **500 million events,** in seconds beside DuckDB's: last-touch 2.2 (2.1), any-touch 3.2 (2.1), first-touch 5.0 (1.9), funnel 5.2 (23.9), join-funnel 7.0 (4.2),
  retention 9.2 (9.7) and no-order 1.1 (2.6). Our limit of eight minutes, load included, then ended the run. The virtual cores waited 156 s for the host.
- **A load from S3** of 32 million rows took 4.23, 4.00 and 3.99 s on one server, and 1.79, 1.72 and 1.68 s on four.
- **Row filters,** as multiples of an admin's CPU in two runs: group-bys took 1.36 and 1.35 for a large tenant, 1.00 and 1.02 for a middling one, and 0.99 and 0.93 for a tiny one.
  The worst look-up took 1.65 and 1.57. A filter on another column took 1.46 and 1.39, at worst 2.11. Timing did not tell a hidden value from an absent one (z = 0.95 and 0.43).
- **A rebuild** after adding a function to `sql` took 168 and 170 s, against an aim of 90. A clean build took 298 s.
