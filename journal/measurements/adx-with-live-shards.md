# `adx` with live shards, beside 0.4.1

The question was whether `adx` lost rate now that live shards serve by default, and brokers' families, mirrors and prefetching are deleted.
The old build is 51b8b753, and the new one 17fc926a. [The previous comparison](first-changes-of-0.5.0.md) had the same old build.

**No loss of rate shows. Both held 7,000 queries/s within the limits in every run, and the new build held 10,000 in one run of three.**
Its dashboards' p99 is higher, though far inside the limit of 100 ms. None of 366 checked answers was wrong, 61 in each run.

| Median of three runs (and their range) | Old | New |
|---|--:|--:|
| The highest step within the limits | 7,000 (in all) | 7,000 (7,000 to 10,000) |
| CPU time a query at 4,000/s, ms | 2.75 (2.49 to 2.90) | 2.45 (2.07 to 2.47) |
| The same at 7,000/s | 1.93 (1.77 to 2.02) | 1.75 (1.73 to 2.07) |
| Analysts' p99 at 7,000/s, ms | 191 (162 to 362) | 142 (109 to 524) |
| Dashboards' worst p99 there, ms | 15.4 (13.3 to 18.4) | 18.0 (17.7 to 29) |
| The same at 10,000/s | 18.1 (17.7 to 25) | 27 (26 to 46) |
| Errors at 10,000/s, among about 12,500 analysts' queries | 280 (244 to 749) | 0 (0 to 634) |
| Bytes a row, of one load: raw; in all | 19.5; 23.9 | 19.1; 30.3 |

## What got worse

- **Dashboards' p99 is higher in every pair of runs at 7,000 and 10,000/s,** by 15 to 58% and by 44 to 84%. In the previous comparison, 9010a3fb was below the old build at 7,000/s. We did not measure the cause.
  At 10,000/s the old build also refused more analysts' queries, which leaves more room for dashboards.
- **16 analysts' queries again got no answer within the client's 10 s.** As in the previous comparison, there were exactly 16, in the new build's first run at 10,000/s, which has the seed 1. That suggests a defect rather than chance.
  Every other error of either build was a 429. We do not know the cause, and the logs were not kept.
- **The saving of CPU time at 7,000/s is 9%, where 9010a3fb saved 20%.** The two builds' ranges overlap, so these runs do not establish it.

## Every run

Each step took 25 s, beside 100,000 events/s. CPU time is all that Baton's processes used, ingestion included, divided by the queries offered. Where 16 cores are full it says nothing. Times are in ms.

| Queries/s | Build, run | Cores | CPU a query | p99: all | Advertiser | Publisher | Exchange | Analyst | Analyst's median | Errors | Visible after: median; p99 |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 4,000 | Old, 1 | 11.0 | 2.75 | 19.9 | 11.8 | 11.9 | 12.7 | 146 | 8.7 | 0 | 1,303; 1,376 |
| | Old, 2 | 11.6 | 2.90 | 21 | 12.0 | 12.1 | 12.0 | 299 | 9.0 | 0 | 1,240; 1,333 |
| | Old, 3 | 10.0 | 2.49 | 17.3 | 10.7 | 10.9 | 10.6 | 180 | 7.4 | 0 | 1,231; 1,346 |
| | New, 1 | 9.9 | 2.47 | 22 | 17.0 | 17.7 | 15.2 | 118 | 8.4 | 0 | 1,323; 1,391 |
| | New, 2 | 8.3 | 2.07 | 14.3 | 10.7 | 10.8 | 10.5 | 68 | 6.7 | 0 | 1,270; 1,376 |
| | New, 3 | 9.8 | 2.45 | 18.2 | 13.3 | 13.8 | 13.6 | 128 | 7.3 | 0 | 1,242; 1,334 |
| 7,000 | Old, 1 | 14.2 | 2.02 | 28 | 16.6 | 16.3 | 18.4 | 362 | 13.7 | 0 | 1,162; 1,363 |
| | Old, 2 | 12.4 | 1.77 | 20 | 12.6 | 12.9 | 13.3 | 162 | 9.5 | 0 | 1,250; 1,374 |
| | Old, 3 | 13.5 | 1.93 | 26 | 14.8 | 14.5 | 15.4 | 191 | 11.2 | 0 | 1,165; 1,346 |
| | New, 1 | 14.5 | 2.07 | 37 | 28 | 29 | 23 | 524 | 16.4 | 0 | 1,288; 1,416 |
| | New, 2 | 12.1 | 1.73 | 22 | 17.3 | 18.0 | 16.8 | 109 | 9.3 | 0 | 1,256; 1,384 |
| | New, 3 | 12.2 | 1.75 | 22 | 17.1 | 17.7 | 15.2 | 142 | 9.3 | 0 | 1,202; 1,366 |
| 10,000 | Old, 1 | 15.9 | 1.59 | 55 | 23 | 23 | 25 | an error | 25.5 | 749 | 1,196; 1,403 |
| | Old, 2 | 16.0 | 1.60 | 37 | 16.9 | 17.0 | 18.1 | an error | 17.9 | 280 | 1,252; 1,370 |
| | Old, 3 | 16.0 | 1.60 | 37 | 16.5 | 16.7 | 17.7 | an error | 17.4 | 244 | 1,213; 1,368 |
| | New, 1 | 16.0 | 1.60 | 167 | 44 | 46 | 38 | an error | 34.1 | 634 | 1,238; 1,436 |
| | New, 2 | 16.0 | 1.60 | 43 | 25 | 26 | 24 | 1,009 | 20.8 | 0 | 1,260; 1,432 |
| | New, 3 | 14.0 | 1.40 | 33 | 26 | 27 | 23 | 127 | 13.6 | 0 | 1,224; 1,399 |

An error ranks above every time. All errors were analysts'. The new build's second run missed the analysts' limit of 1 s by 9 ms at 10,000/s.

## The method

The machine had 32 virtual cores of an AMD EPYC, and 128 GiB. Baton had 16 cores, and the load generator and Kafka the others.
**The first pair of runs was disturbed:** the virtual cores waited 69 s for the host in the old build's, and 58 s in the new one's. They waited 18 s in the new build's third run, and at most 2 s in the others.
The folders `old` and `new` are checkouts of the two commits. [The load generator](../../docs/performance.md#beside-clickhouse) is not in this repository.

```sh
export YARDSTICK=FOLDER WORKLOAD=adx TUNING=auto TUNING_S=120 STEP_S=25 WARMUP_S=10 STEPS=all AWAIT_S=200
compare() { DIR=/dev/shm/$1/dir MEMORY_DIR=/dev/shm/$1/mem PORT=$2 "$1/scripts/compare" "${@:3}"; }
load() { SYSTEM_CPUS=$3 DRIVER_CPUS=$3 BATON_BACKFILL_CPU_PERCENT=100 BATON_GARBAGE_GRACE=60s compare "$1" "$2" load "$1"; }

for side in old new; do (cd $side && cargo build --release --locked --workspace --bin baton); done
compare old 8400 history 150e6 5131
mkdir -p /dev/shm/new/mem/adx && cp -al /dev/shm/old/mem/adx/history /dev/shm/new/mem/adx/
load old 8400 0-15 & load new 8500 16-31 & wait
for run in 1 2 3; do
  SEED=$run compare old 8400 round old mixed:4000,7000,10000
  SEED=$run compare new 8500 round new mixed:4000,7000,10000
done
```

The 150 million rows were loaded and tuned side by side. The timed runs had default settings and ran alone, each from a copy of that load.
Unlike in the previous comparison, no single queries came before the mix. So the step at 4,000/s began colder, which may be why both builds used more CPU time there.

## What this does not show

- **What live shards or the deletions cost by themselves.** Every change between the two commits was measured together, and 9010a3fb was not run again.
- **How much is due to tuning.** Each build tuned once. The old one chose the sort key `publisher, domain`, with indexes on `advertiser` and `country`.
  The new one chose `advertiser, campaign`, with an index on `publisher` and a copy sorted by `publisher, domain`. 9010a3fb had chosen another copy.
- **Where either limit lies.** There was no step between 7,000 and 10,000/s, or above, so a small loss could hide there.
- **Single queries, the other mixes, disks, many machines, faults or a long run.** All files were on a RAM disk, and a run ended with 9 million live events.
