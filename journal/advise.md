# Choosing a sort key and summaries for an unseen schema

This describes the first advice. [Tuning](tuning.md) has replaced it.

A user should need nothing but a minute of queries and `baton advise`. A broker remembers its last 20,000 scans. Each names the smallest
summary that would answer it; the groups of each are counted on the time of the table's largest file; and the one that saves most rows
for its bytes is taken until the budget is spent. The sort key and indexes are chosen for what is still read raw.

We tried it on [examples/telemetry](../examples/telemetry), 20 million rows, on a shared machine.
[The figures and commands](measurements/other-schemas.md) are in the documents. Nothing needed a new kernel: every query was a scan
of 10 to 40 ms, and no function had more than 7% of the profile. The advice itself had four faults.

| Fault | How we knew | Change | Result |
|---|---|---|---|
| It was slow | 21 s, twice | Count single columns first, each set once, and no set that holds one that cannot pay | 7 s |
| Aggregates were kept where no query would read them, and one more aggregate cost a whole new summary | `SUM(energy_kwh)` was in five summaries; one of eight sensors was in none | Summaries of the same columns merge and pay only for what is new. In the end each keeps only what the scans that it serves best need | In two summaries; a test covers the merging |
| A time bucket was taken to have 1,000 blocks | Sorted by `network, region, device`, one device's year read 19.8 million rows, as many as unsorted. At 55,000 rows a day, a bucket is a day: 54 blocks | Ask the writer how large a bucket is | `network, device`: 2.9 million rows |
| A monthly level was credited with queries that group by day | Those for a device read raw rows beside a summary made for them | Count only levels as fine as the query's grain | Summaries went from 32% to 24% of the raw bytes |

The first two are 3a09e79, and the others bdc9bb7. The last run also had other queries to go by and smaller files, so not all of its
difference is the change's.

## What did not improve

The new sort key did not raise the rate. A region's panels read 200,000 rows where they had read 50,000. With the same summaries, one
run each, the old key took 0.27 ms of CPU a query at 9,000/s and the new one 0.33; at 13,000/s the p99 was 119 ms with the old and 65 with
the new. Two runs of one layout differed by more than that. We kept the change because the old model was plainly false.

## Left to do

- The model counts every scan as if nothing were cached. In fact refreshes are nearly free and analysts are not, so it overrates dashboards.
- It reckons in rows, not time, and spends bytes on analysts' passing shapes, such as a summary by two temperatures.
- A seldom-asked aggregate can still be left out: the last advice had seven of the eight sensors.
- Buckets jump from a day to a month. This table just misses the month, and so sorts in runs 27 times shorter than it might.
  A step of a week would help thin tables.
- It sees one broker's queries, and forgets them at a restart.
