# The baseline

Later work is measured against **ec3a23d**, tagged `baseline`: the first commit at which the whole cluster ran and the end-to-end
tests passed. Summaries, the broker's cache and the SIMD kernels were designed in from the start, so they are already part of it.

An external driver ran its `adx` workload against it: 50 million rows over a year, 100,000 events/s from Kafka on 8 partitions, the
table of `examples/adx/table.json`, two copies, all Baton processes on 16 vCPUs of a Xeon (Emerald Rapids) and their data on a RAM disk.
The machine was shared with other work, at a load average of about 70, and Baton had priority. One run, 40 s a step.

| Queries/s | Dashboards' p99, worst class | Analysts' p99 | Visibility, p99 | Cores | Anonymous memory |
|---|---|---|---|---|---|
| 0 | | | 1.3 s | 0.25 | 2.3 GiB |
| 1,000 | 19 ms | 193 ms | 1.3 s | 3.1 | 3.4 GiB |
| 3,000 | 15 ms | 159 ms | 1.3 s | 6.0 | 4.0 GiB |

- No error, and none of 81 checked answers was wrong. Resident memory with the mapped files was 7.3 GiB.
- 21.4 bytes a row raw, 29.9 with summaries. Loading took 5 s, and compaction and summaries 13 s more.
- 395,000 events per CPU second in the step without queries, all processes counted. That step is too short to include the sealing,
  compaction and summaries of all its events, so it flatters. So does the backlog's figure in [journal/measurements/comparisons.md](measurements/comparisons.md).

`baton bench` ([docs/guides/bench.md](../docs/guides/bench.md)) has a workload of the same shape, and needs no other driver.
