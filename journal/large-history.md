# 100 billion real events

Our largest table had 4 billion rows. This one got 100.7 billion, and nobody declared a summary.

**The totals were right, and jobs kept up with 63 times the target's rate. The test of queries did not pass.** The machine of the only broker was
lost in its last seconds, dashboards were over their limit in 4 of the 20 intervals before that, and we have no result for the sampled answers.

## What ran

One run, on virtual machines with 4 GiB a core and 24 GB of free disk each. Their traffic goes through tunnels, which took about as much CPU as
Baton did. The build was from shortly before 15f0f7a and had all the changes below, but not those of [dashboard-tails.md](dashboard-tails.md).

| | Machines × cores |
|---|---|
| Servers, which also ran the loaders and a broker each for their uploads | 4, then 11, then 14 × 8 |
| Ingesters, for 40 partitions; the broker for queries | 3 × 4; 1 × 8 |
| Coordinators, each with an etcd member | 3 × 2 |
| S3 (the test server, behind `baton-testkit s3-router`); Kafka and the driver | 12 × 2; 1 × 8 |
| More loaders, for the first three minutes | 10 × 8 |

The nodes had the default settings, but for `--garbage-grace 45s --expiry-undo 1s`, which let raw rows go soon enough to fit, and `--memory 8GiB` on the brokers for uploads.
The table declared a sort key and two indexes, and `"keep": {"local": "2h", "raw": "2h", "tuned": true}`.

```sh
baton bench load --rows 0 --no-summaries --keep-raw 2h --kafka $KAFKA --partitions 40
baton bench run --events-per-s 600000 --qps 300 --seconds 270 --estimate     # tuning chooses summaries in the fifth minute
baton bench load --backfill --rows 99.456e9 --days 1.91851851 --end $MIDNIGHT --most-raw-rows 3.9e9 --shard I/1554
baton bench plan --events-per-s 600000 --lasting 30m; baton bench feed &     # from minute 19 of the load
baton bench ask --qps 1500 --seconds 215 --estimate --check 1 --connections 4000
baton bench count
```

The load is 46 hours of the target. It took 44 minutes, at 38 million rows a second, and none of its 1,554 parts had to be repeated. The loaders paused
whenever the table had more raw rows than a limit, which we varied between 3.5 and 4.3 billion. So the roll-ups set the pace, together with the S3 servers' cores.
The half hour of stream overlapped the load's last 25 minutes, to save machines. Its lag was under 3 million events, or 5 s, whenever we looked.

## Totals

`COUNT(*)` and `SUM(cost_micros)` for each of 49 hours equal those of the generator's 100,721,067,000 events, replayed one by one.
We saved the cluster's answer, and gave it to `baton bench count` afterwards. By then one server's machine had been lost too, and its segments repaired.

## What levelled off

| Minutes of the load | 0–5 | 10–15 | 20–25 | 30–35 | 40–45 | The next five |
|---|---|---|---|---|---|---|
| Most anonymous memory of a server, GiB | 2.1 | 2.2 | 2.2 | 2.2 | 2.3 | 1.4 |
| Of an ingester, GiB | 2.1 | 2.0 | 4.2 | 3.9 | 4.2 | 3.3 |
| Of a coordinator, MiB | 44 | 44 | 58 | 58 | 60 | 60 |
| Of etcd, MiB | 57 | 67 | 87 | 115 | 146 | 154 |
| The fullest server's disk, GiB | 12 | 14 | 15 | 17 | 19 | 12 |
| Deep storage with its garbage, GiB (the sum of each S3 server's peak) | 118 | 131 | 182 | 182 | 200 | 90 |

The loaded rows alone were 1.9 TB. The catalog's snapshot stayed between 1.2 and 1.4 MB over the second half of the 34,000 commits, with about 1,700 segments.
A server's memory reached 2.7 GiB in two of the columns that are left out. etcd's memory did not level off within the run.

The disks go on growing by what the table is told to keep:

| | Files | Bytes an event |
|---|---|---|
| Rolled-up days: 18 summaries, by the hour and the day | 47, one for each hour | 0.044 |
| Their samples, from 1 in 512 on: weighted rows and users, in four orders | 906 | 0.42 |
| The stream: raw rows | 150 | 19.4 |
| Its samples, from 1 in 8 on; its summaries | 524; 8 | 11.6; 0.6 |

## Queries

They began when the last loaded file had been rolled up, with the stream going on. Analysts allowed estimates. Those who ask for a minimum or maximum
were limited to the raw rows, and dashboards' windows began on whole hours ([why](../docs/guides/bench.md#a-history-that-does-not-fit)).

| p99 in ms, over each 10 s of the first 200 | Best | Worst | Limit | Intervals over it |
|---|---|---|---|---|
| Dashboards | 64 | **145** | 100 | **4 of 20** |
| Analysts | 200 | 319 | 1,000 | 0 |
| Visibility | 1,569 | 2,239 | 15,000 | 0 |

The first openings before that had 59 to 88 ms. Servers took 11 cores in all, and ingesters 6.

- No query failed in those 200 s. **Then the broker's machine was lost, and the remaining 20,600 of 322,411 failed.** So the driver's verdict is "outside the limits", and it
  gave no p99 for the whole run. The log went with the machine. We cannot tell whether its host took it back or it ran out of its 32 GiB.
  We looked for a leak afterwards, on one machine and a table of 110 million rows, with `baton bench run --events-per-s 100000 --qps 1500 --seconds 900 --estimate`. A broker with
  `--memory 4GiB` had 0.84 GB after 5 minutes and 0.99 GB after 15. That shows no fast leak, but the table was a thousandth of the size and had no rolled-up days.
- The server's machine was lost between the end of the load and 35 s into these intervals, also for an unknown reason. The four slow intervals are all among the first six.
  Its repair may explain them, but we have no evidence of that.
- **The sampled answers were not judged.** The driver was still replaying events when we had to give up the machines, and we failed to copy its records.
  Over the first 185 million events, 21 of 21 had been right.

## What broke on the way

| Found | Cause | Change |
|---|---|---|
| Without declared summaries, a rolled-up day kept only a count | Tuning's choices never outlived raw rows | `keep.tuned` (c4d5b82) |
| A dense hour would have ended as hundreds of leaves with the same cells | A job took one file, and such leaves were too large to be merged | Up to 16 files a job, and merges within an hour (3be04b7) |
| Queries were starved in waves | All partitions sealed at the same moment | They seal in turn (056f144) |

A rehearsal on 4 servers, which we stopped after 5 billion rows, found four more:

| Found | Cause | Change |
|---|---|---|
| Roll-ups of a twelfth of the rows failed with "its copy is damaged" | A release that was sent before the job began deleted its input | The server keeps a job's inputs (a70df8f) |
| Servers read 2.6 times the loaded bytes from deep storage | A cold file was read to check it, again before its copy was deleted, and again by its job | The copy stays for the job, which prefers that server (a0370e3). Early in the full run it was about 1.8 times |
| Leaves were no longer merged | The newest work goes first, and that was always a roll-up | Merges go first (a0370e3) |
| Tuning chose a summary by size, domain and system, with 84 million cells an hour by our arithmetic | It priced only the levels that pay, but a leaf must keep every cell | It passes over such summaries (5466c90) |

Our first limit for that, 8 million cells, would have refused a dashboard's summary of 2.1 million, for which the estimate comes to 8.7. The limit is therefore 32 million.

**A wrong guess.** On one machine a row took 0.64 µs to generate and encode, 0.08 in the broker and 0.55 in a server, which makes 35 core-hours in all. We allowed twice that,
and the load took about 120. Ten machines of loaders did not make it faster, because the S3 servers' cores were the limit, so we removed them.

## Still open

- Each change of tuning's choices makes all running roll-ups start again, also on days whose list it leaves alone. That repeated 4.2 billion rows.
- Balancing moves files that only wait for their roll-up, or others because of them. It had moved 188 GB by the thirtieth minute, 14% of the loaded bytes.
- The sweep for garbage failed to list the test's S3 servers 47 times, and does not log why. Deep storage was cleaned all the same.
- Ingesters logged 15 saves that were fenced, in three bursts during the load. We have not looked into why their partitions moved.

## What it does not prove

It is 0.36% of the target: two days, not months. It has no late events, no cold reads, no merging of days into months, and no real S3. The stream's
files had at most 17 million rows, so those of 33 million that [the count of files](compaction-policy.md#files-follow-the-density) assumes were not written.
