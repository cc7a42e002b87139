# Does everything level off under late events and retention?

## The question, and the short answer

Forty partitions with short chunks, 5% late events and retention on should reach a steady state.

| | |
|---|---|
| Live segments, files and bytes in deep storage, the catalog | Level off. |
| Rewrites of a row | At most 5, about 3 on average. |
| Memory | Grew for two reasons, both fixed: idle threads on every node, and vocabularies on servers. See the runs below. |
| Dashboards' p99 during compaction | 1.13 times that without. |

```sh
baton up --dir /tmp/c --threads 4 --garbage-grace 1m --release-after 10s --snapshot-every 300 &
baton bench load --rows 0 --partitions 40 --chunk 10s --retention 8m
baton bench run --events-per-s 30000 --late 0.05 --late-by 7m --qps 300 --seconds 1800 --dir /tmp/c --series series.ndjson
baton sql "SELECT origin, rewrites, COUNT(*), SUM(num_rows) FROM sys.segments GROUP BY 1, 2"
```

## Thirty minutes, with priority on the machine

Those commands and `--cache-memory 512MiB`, at a8a0b35, on 8 vCPUs of a shared machine where Baton had priority, with the data on a RAM disk.
Ranges are over samples 2 s apart. Memory is the highest anonymous RSS of any node of the role, in MiB.

| Minutes | Segments | Files | MiB in deep storage | Catalog, MB | Broker | Coordinator | Ingester | Server | Log |
|---|---|---|---|---|---|---|---|---|---|
| 0–5 | 0–27 | 104–4,690 | 2–805 | 2.1 | 911 | 51 | 216 | 610 | 172 |
| 5–10 | 5–25 | 3,797–4,720 | 575–1,027 | 3.4 | 917 | 48 | 212 | 854 | 218 |
| 10–15 | 7–30 | 3,813–4,729 | 794–1,158 | 3.4 | 918 | 55 | 213 | 884 | 217 |
| 15–20 | 12–43 | 3,815–4,717 | 778–979 | 3.4 | 890 | 54 | 211 | 865 | 216 |
| 20–25 | 15–38 | 3,845–4,735 | 770–1,307 | 3.4 | 908 | 53 | 215 | 1,042 | 212 |
| 25–30 | 13–37 | 3,813–4,736 | 797–1,166 | 3.4 | 914 | 52 | 219 | 1,170 | 224 |

- None of 541,007 queries failed, and none of 61 checked answers was wrong. Dashboards' p99 was 34 ms, and 133 ms in the worst 10 s.
- The segments at the end had been rewritten at most 4 times. Merges read 3.7 rows for each row ingested.
- Dashboards' p99 within a sample was 22.7 ms at the median of the 494 samples without a merge, and 25.7 ms in the 138 in which merges ran
  for at least a quarter of the time. The ninth deciles were 45 and 48 ms. Merges' times are from `/v1/status`.
- **Servers' memory did not level off.** Its median rose by 13 MB a minute. A pool remembers what each file's dictionary codes stand for, and
  forgot the files that had gone only on reaching its budget, which was gigabytes. It now forgets them as it goes (f25b272).

The same load then ran again with that fix, but only for 22 minutes. The servers' median memory in MiB, for each five minutes:

| | | | | | |
|---|---|---|---|---|---|
| Before | 207 | 313 | 373 | 426 | 490 |
| After | 184 | 270 | 290 | 300 | 300 |

## An earlier thirty minutes, on a starved machine

This run and the two after it shared 32 cores with other work, at a load average of 60 to 280. Their counts and sizes are sound, their memory
includes the backlogs of long stalls, and their latencies are void.

Those commands, with two servers and two ingesters. Ranges are over samples 10 s apart. Memory is the highest anonymous RSS of
any node of the role, in MiB.

| Minutes | Segments | Files | MiB in deep storage | Catalog, MB | Broker | Coordinator | Ingester | Server | Log |
|---|---|---|---|---|---|---|---|---|---|
| 0–5 | 0–43 | 408–4,894 | 15–668 | 1.76 | 813 | 92 | 552 | 527 | 173 |
| 5–10 | 11–105 | 3,393–4,817 | 562–986 | 1.76 | 1,114 | 130 | 1,878 | 1,522 | 579 |
| 10–15 | 17–97 | 3,055–4,931 | 787–1,151 | 1.75 | 1,129 | 156 | 1,252 | 2,348 | 1,250 |
| 15–20 | 16–88 | 3,202–5,172 | 857–1,158 | 1.75 | 1,156 | 170 | 1,475 | 2,417 | 1,005 |
| 20–25 | 14–151 | 3,416–4,831 | 767–1,146 | 1.76 | 1,127 | 180 | 2,032 | 2,655 | 637 |
| 25–30 | 38–548 | 828–3,927 | 486–832 | 1.71 | 1,502 | 186 | 1,582 | 2,469 | 1,516 |

- Nearly all files are checkpoints that wait out the grace period. Segments peak when jobs fall behind, and come back to about 20.
- The catalog stops growing after 200 s, which is when its ring of 8,192 recent changes is full.
- No segment had more than 4 rewrites. The merges seen in `sys.jobs` read 2.7 rows for each row ingested. Full files had
  4.8 to 5.0 million rows, at 20 bytes a row.
- There were 5.9 commits a second. None of 61 checked answers was wrong, the final count of the whole table included.

**From minute 25 on, 89,441 queries failed.** The cluster was then getting as little as half a core of the three or so that it needed.
It refused nothing: queries waited out their 30 s, and ingestion fell four minutes behind. So admission does not notice a
lack of CPU that comes from outside, at least with 900 queries under way against a limit of 4,096. The broker now refuses reads while many are overdue. Still open is a smaller
waste: a job is given up when its server falls silent for a moment, which lost 28 of 77 merges of summaries.

## Memory

An ingester whose tail took 28 MB had 1.1 GB. Servers and ingesters had 140 to 200 threads. A stall makes tokio start a blocking
thread for every waiting call. It then wakes them in turn, so none is ever idle for the 10 s after which it would end, and each keeps
a heap of its own. Idle threads now end after 100 ms, and the same nodes have 10 to 40.

Two runs of 16 minutes followed, side by side, with 4 minutes of retention, 100 queries/s and 200 viewers. That is a lighter load than
above, so compare the trends and not the levels. The second had `MIMALLOC_ALLOW_THP=0`, and is in brackets.

| Minutes | Broker | Coordinator | Ingester | Server | Log |
|---|---|---|---|---|---|
| 0–4 | 1,109 (882) | 35 (19) | 402 (173) | 546 (393) | 315 (274) |
| 4–8 | 1,745 (1,468) | 45 (25) | 329 (204) | 695 (628) | 706 (452) |
| 8–12 | 1,920 (1,617) | 43 (22) | 411 (325) | 957 (1,016) | 1,090 (940) |
| 12–16 | 1,928 (1,598) | 43 (24) | 480 (352) | 1,074 (1,142) | 1,026 (1,103) |

The broker's cache had been raised from 512 to 1,536 MiB meanwhile, and it fills. The peaks of the servers and the log may be the
backlogs of stalls, which reached 100 s, but these runs cannot tell that from a leak. Segments, files, bytes and the catalog levelled
off again, one run had a segment with 5 rewrites, and none of 122 checked answers was wrong. Turning huge pages off saves about a fifth of
all memory. They stay on, because what that costs large group-bys has not been measured.

A wrong guess: summaries seemed to keep their expired minutes, since they grew steadily for 19 minutes. They are trimmed when they
are next merged, and fell from 210 to 116 MB.

## Without compaction

With `--compaction false`, beside a cluster with it and under the same load, there were 1,600 segments after 130 s against 20. Dashboards'
p99 was 660 to 1,020 ms against 32 to 44 ms, and the servers took 1.9 cores against 0.25. So leaving compaction out is no alternative, but this
does not say how much a running job disturbs queries.

## The target after 18 months

600,000 events/s for 540 days are 28 trillion rows. These are extrapolations, with the default settings.

| | Written in all | At any time |
|---|---|---|
| Checkpoints, one a second for each of 40 partitions | 1.9 billion | 27,000, nearly all waiting out the 10 minutes of grace |
| Seals of 500,000 rows; twice as many files if each has late events | 56 million | 750 to 1,500, likewise |
| Compacted segments of 4.8 million rows | 5.8 million | **5.8 million**: 560 TB a copy at 20 bytes a row |
| Commits: 5.9 a second measured, 20 at most | 280 to 930 million | those since the snapshot before last: about 50,000 |

Eight or nine such seals fill a file, so a punctual row is rewritten once. Summary files come on top; there were 2 to 7 here.

5.8 million segments are six times the 900,000 that we planned for. A table of this size needs files of about 31 million rows,
which is `--file-rows 50000000` or so. Compaction's memory grows with such files; [docs/guides/sizing.md](../docs/guides/sizing.md) has a measurement.
