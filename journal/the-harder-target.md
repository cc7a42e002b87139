# The harder target

## The question

The harder target is 10 million events a second on 1,000 partitions, and 100,000 queries a second from 100,000 tenants. One machine gave us [slopes](many-partitions.md),
but even a tenth of it needs about 15 cores for the stream and 50 for the queries. So we do not know what share passes, on how many cores, or what gives way next.
Nor can one machine show whether the faults that [failed the first target](the-target.md) are mended, since its nodes share a kernel and have no network between them.

## A tenth, at c1fc292

**No share passed.** One run had 1 million events a second on 100 partitions of Kafka, 10,000 tenants, joins, repeats and a rolled-up history of a billion events.
It had two tables and 440 segments, where a tenth has 100 and 500,000. Six brokers had 8 cores each, six ingesters 6 and nine servers 8, on virtual machines with round trips of 2 ms.
Each step lasted 60 s and opened its new dashboards cold. **No answer was checked.**

```sh
baton bench ask --sticky --cold --qps 1500,3000,5000,7500,10000 --seconds 60 --refresh 30s --turnover 0.1 --estimate
```

| Queries/s | Dashboards' p99 in each 10 s, ms | Refused |
|---|---|---|
| 1,500 | 63 to 125 | 0 |
| 3,000 | 88 to 224 | 0 |
| 5,000 | 64 to 359 | 474, in the first 10 s |
| 7,500 | 83 to 107 | 1,200 |
| 10,000 | Over the limit | 85,447, and 8,310 in the second minute |

What gave way, in order:

1. **Analysts on the ingesters.** The tail has no sample, so an estimate reads its 70 million rows. That cost grows as events times queries. At 7,500 a second the ingesters' cores were full, and the servers' a third full.
2. **The door** took the largest tenant for a flooder. [That is mended](door.md#a-large-tenant-is-no-flooder).
3. **Brokers** took about 2 ms a query. Dashboards' p99 was 50 ms in the quiet part of each second, and 130 just after a commit. An eighth of the busiest one's time went to finding a join's 9,000 keys in
   dictionaries, a third of that to price scans on the threads that answer requests. Such a list is now priced on one input, and looked up in batches. Neither gain was measured here.

Every broker still copies the whole stream, which would take about ten cores each at the full target.

## The faults again

A second cluster ran the first target's rates at b460ce1, with seven of its faults. Before them, dashboards' p99 settled at 52 to 61 ms. **The record of the faults was lost with the machines.**
So [the changes for returning brokers and for catching up](returns.md) have been measured on one machine only.
