# The first changes of 0.5.0, beside 0.4.1

The question was whether [ticks](../ticks.md), [the new pin](../quorum-pins.md), [paged reads](../paged-reads.md) and [clustered copies](../clustering.md) together cost or gained rate on `adx`, and what an analyst's query now costs.
The old build is 51b8b753, and the new one 9010a3fb.

**Both held 7,000 queries/s within the limits in every run, and neither held 10,000.** At 7,000 the new build needs a fifth less CPU time, and its analysts' p99 is 109 ms where it was 391.
An analyst's query alone takes about as long as before. The aim of 30,000 queries/s is missed by at least three times. None of 606 checked answers was wrong.

| Median of three runs (and their range) | Old | New |
|---|--:|--:|
| The highest step within the limits | 7,000 | 7,000 |
| CPU time a query at 4,000/s, ms | 2.17 (2.07 to 2.18) | 1.80 (1.50 to 2.17) |
| The same at 7,000/s | 2.08 (2.00 to 2.12) | 1.66 (1.59 to 1.71) |
| Analysts' p99 at 7,000/s, ms | 391 (226 to 507) | 109 (90 to 124) |
| Dashboards' worst p99 there, ms | 16.3 (15.8 to 17.8) | 13.2 (12.6 to 13.3) |
| Errors at 10,000/s, among about 12,500 analysts' queries | 763 (636 to 956) | 53 (22 to 345) |
| An analyst's query alone, ms | 19.5 (16.3 to 21) | 17.7 (16.9 to 19) |
| The same from raw rows | 24 (17.6 to 27) | 26 (24 to 26) |
| Bytes a row, of one load: raw; in all | 19.5; 24.1 | 19.1; 30.4 |

## What got worse

- **In one overloaded step, 16 analysts' queries got no answer within the client's 10 s.** That was the new build's first run at 10,000/s. Every other error of either build was a 429. We do not know the cause, and the logs were not kept.
- **A publisher's panel from raw rows takes 18.2 ms where it took 11.7,** and an advertiser's 11.9 where it took 16.2. That fits the sort keys. The old tuning chose `publisher, domain`, with indexes on `advertiser` and `country`.
  The new one chose `advertiser, campaign`, with an index on `publisher`. With summaries, a publisher's panel takes 8.3 ms where it took 7.6, which is within the spread.
- **The table takes 26% more bytes.** The copy has 1,108 MB. It is clustered by `ad_size, country, publisher`, and lacks `advertiser`, `campaign` and `user_id`.

## The mix

Each step took 25 s, beside 100,000 events/s. CPU time is all that Baton's processes used, ingestion included, divided by the queries sent. At 10,000/s the cores are full, so it says nothing there. Times are in ms.

| Queries/s | Build, run | Cores | CPU a query | p99: all | Advertiser | Publisher | Exchange | Analyst | Analyst's median | Errors | Visible after: median; p99 |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 4,000 | Old, 1 | 8.3 | 2.07 | 14.8 | 9.1 | 9.1 | 9.8 | 85 | 7 | 0 | 1,321; 1,348 |
| | Old, 2 | 8.7 | 2.17 | 15.6 | 9.6 | 9.4 | 10.0 | 81 | 7 | 0 | 1,256; 1,317 |
| | Old, 3 | 8.7 | 2.18 | 15.6 | 9.4 | 9.4 | 9.4 | 80 | 7 | 0 | 1,275; 1,371 |
| | New, 1 | 6.0 | 1.50 | 11.7 | 7.7 | 7.9 | 8.1 | 58 | 6 | 0 | 1,270; 1,364 |
| | New, 2 | 8.7 | 2.17 | 15.2 | 10.1 | 10.3 | 11.1 | 111 | 7 | 0 | 1,312; 1,349 |
| | New, 3 | 7.2 | 1.80 | 13.8 | 8.9 | 9.3 | 9.4 | 70 | 7 | 0 | 1,273; 1,328 |
| 7,000 | Old, 1 | 14.8 | 2.12 | 29 | 15.3 | 15.2 | 16.3 | 507 | 14 | 0 | 1,182; 1,367 |
| | Old, 2 | 14.0 | 2.00 | 25 | 14.9 | 14.8 | 15.8 | 226 | 12 | 0 | 1,254; 1,367 |
| | Old, 3 | 14.6 | 2.08 | 29 | 17.5 | 17.3 | 17.8 | 391 | 14 | 0 | 1,228; 1,375 |
| | New, 1 | 11.6 | 1.66 | 19.2 | 12.5 | 12.6 | 12.5 | 109 | 9 | 0 | 1,244; 1,379 |
| | New, 2 | 11.1 | 1.59 | 18.2 | 12.3 | 12.3 | 13.2 | 90 | 9 | 0 | 1,219; 1,373 |
| | New, 3 | 12.0 | 1.71 | 20 | 12.9 | 12.8 | 13.3 | 124 | 10 | 0 | 1,306; 1,370 |
| 10,000 | Old, 1 | 16.0 | 1.60 | 67 | 22 | 22 | 25 | an error | 26 | 956 | 1,205; 1,352 |
| | Old, 2 | 16.1 | 1.61 | 48 | 18.7 | 18.7 | 19.4 | an error | 21 | 636 | 1,194; 1,384 |
| | Old, 3 | 16.1 | 1.61 | 54 | 18.8 | 18.8 | 20 | an error | 22 | 763 | 1,185; 1,372 |
| | New, 1 | 15.9 | 1.59 | 61 | 20 | 19.9 | 20 | an error | 22 | 345 | 1,285; 1,375 |
| | New, 2 | 16.0 | 1.60 | 45 | 22 | 23 | 22 | 1,831 | 22 | 53 | 1,283; 1,391 |
| | New, 3 | 16.1 | 1.61 | 43 | 19.7 | 19.4 | 21 | 1,410 | 21 | 22 | 1,204; 1,314 |

An error ranks above every time. All errors were analysts'.

## One query at a time

Each query covers the whole year, without caches or a stream. A template's figure is the median of nine, in ms, and a class's is the geometric mean of its five templates. Both builds got the same filters in runs of the same number.

| | Build, run | Top domains | Reach | Campaign by country | Series | Latency | **Analyst** | Advertiser | Publisher | Exchange |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| As tuned | Old, 1 | 27 | 15.0 | 27 | 16.9 | 15.1 | **19.5** | 6.6 | 7.4 | 5.8 |
| | Old, 2 | 32 | 16.4 | 30 | 17.4 | 15.7 | **21** | 7.2 | 7.6 | 6.4 |
| | Old, 3 | 13.0 | 14.5 | 38 | 12.5 | 12.7 | **16.3** | 8.7 | 8.9 | 7.6 |
| | New, 1 | 29 | 16.2 | 27 | 14.1 | 9.9 | **17.7** | 8.0 | 8.3 | 7.2 |
| | New, 2 | 26 | 16.3 | 37 | 13.4 | 11.9 | **19.0** | 7.0 | 7.9 | 6.4 |
| | New, 3 | 22 | 14.4 | 26 | 15.2 | 11.5 | **16.9** | 7.6 | 8.9 | 7.7 |
| From raw rows | Old, 1 | 52 | 21 | 41 | 16.0 | 20 | **27** | 15.8 | 11.7 | 36 |
| | Old, 2 | 39 | 18.2 | 33 | 19.0 | 19.6 | **24** | 16.2 | 10.1 | 31 |
| | Old, 3 | 21 | 19.9 | 22 | 17.5 | 10.9 | **17.6** | 17.5 | 11.8 | 35 |
| | New, 1 | 48 | 21 | 38 | 19.4 | 16.9 | **26** | 11.9 | 18.2 | 34 |
| | New, 2 | 38 | 20 | 43 | 19.1 | 19.5 | **26** | 11.5 | 16.4 | 34 |
| | New, 3 | 41 | 19.0 | 29 | 19.5 | 18.3 | **24** | 12.5 | 18.4 | 37 |

**The gain of 2.4 times that [clustering](../clustering.md#figures) found does not show here.** That was mean CPU time, with a copy of all five templates' columns, against raw rows. These are median waits, the copy that
tuning chose serves three templates, and the old build has an index on `country`. We did not measure how much each of those explains.

## The commands

The machine was a quiet one with 32 virtual cores of an AMD EPYC, and 128 GiB. Baton had 16 cores, and the load generator and Kafka the others. In a run the virtual cores waited at most 4 s for the host, but 12 s in the old build's first.
The folders `old` and `new` are checkouts of the two commits. [The load generator](../../docs/performance.md#beside-clickhouse) is not in this repository.

```sh
export YARDSTICK=FOLDER WORKLOAD=adx TUNING=auto TUNING_S=120 STEP_S=25 WARMUP_S=10 REPEATS=9 STEPS=all AWAIT_S=200
compare() { DIR=/dev/shm/$1/dir MEMORY_DIR=/dev/shm/$1/mem PORT=$2 "$1/scripts/compare" "${@:3}"; }
load() { SYSTEM_CPUS=$3 DRIVER_CPUS=$3 BATON_BACKFILL_CPU_PERCENT=100 BATON_GARBAGE_GRACE=60s compare "$1" "$2" load "$1"; }

for side in old new; do (cd $side && cargo build --release --locked --workspace --bin baton); done
compare old 8400 history 150e6 5131
mkdir -p /dev/shm/new/mem/adx && cp -al /dev/shm/old/mem/adx/history /dev/shm/new/mem/adx/
load old 8400 0-15 & load new 8500 16-31 & wait
for run in 1 2 3; do
  SEED=$run compare old 8400 round old single mixed:4000,7000,10000
  SEED=$run compare new 8500 round new single mixed:4000,7000,10000
done
```

The 150 million rows were loaded and tuned side by side, with the backfill's limit lifted to save time. Both settled after 20 s, and again after tuning at 147 to 148 s. The timed runs had default settings and ran alone, each from a copy of that load.

## What this does not show

- **Where between 7,000 and 10,000 either limit lies.** The new build has 4 to 5 cores to spare at 7,000 and the old one 1 to 2, so the new limit is probably higher. No step showed it.
- **What each change gains by itself.** They were measured together, and the sort key changed with them.
- **How much tuning's choice varies.** Each build tuned once, so its three runs began from the same design.
- **Anything of disks, deep storage or many machines.** All files were on a RAM disk, so paged reads had nothing to save. Ticks and the pin are meant for many nodes.
- **The other mixes.** `traces`, `shop` and `portal` were not run, so it is still open whether any of them lost rate.
- **A long run, or faults.** A run had 85 s of the stream, and ended with 9 million live events.
