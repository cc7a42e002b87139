# How fresh an answer is

**The problem.** With all eight partitions of a table stopped, every answer said `"complete": true` and nothing else. A dashboard showed
traffic falling to zero. The catalog cannot tell: a quiet partition and a dead one both commit nothing.

## The options

Only the last was built. The others were weighed on paper.

| Who vouches | Against it |
|---|---|
| Ingesters commit "read to the end at time T" | A commit every few seconds for each idle partition. T is one machine's clock, judged by another's. Nobody vouches for a partition that has not been found yet. Ingesters of the previous release say nothing, so all tables would be stale during an upgrade |
| The coordinator tells brokers, from heartbeats or its own questions to the log | The same during an upgrade. A reader's idea of the end stops at an open transaction. One more hop for a small `max_lag_ms` |
| Records' timestamps | Producers choose them, and a quiet topic has none |
| **Each broker asks the logs where they end** | Each broker asks about each topic. What it has learned dies with it |

A *reading* is the ends of all of a table's logs, asked for after some moment. A version that has saved up to those ends counts every
record logged before that moment. That holds whatever is wrong in between, uses one monotonic clock, and stores nothing. The ends are
those beyond open transactions, since a hung transaction stalls a table like any other fault.

## What needed more

- **A broker that has just begun to watch** finds a second of unsaved records in any busy table, and cannot know their age. Calling that
  stale would raise an alarm at each restart. So a query waits up to 3 s for a version that has saved them, and starts again on it. The same
  wait makes `max_lag_ms: 0` a way to read one's writes. A long query cannot change its version, so it is marked or refused.
- **A table that has only had loads** looks like one whose first append is unread, once the built-in log is down. The first guess was that
  `Tail::log` tells them apart, but it is set at the table's creation, so that appends need no coordinator. Every append passes a broker,
  so the brokers ask each other (`ListAppended`). If one cannot tell, the table is stale.
- **A long backlog** keeps 64 readings, and drops the one whose neighbours are closest.

## Costs

On a machine that was busy with builds, with our crates lightly optimised:

| | |
|---|---|
| A query's check of a fresh table, in a loop; it does not depend on the partitions | 145, 144, 150 ns |
| A broker beside an idle topic of 1,000 partitions, in % of a core | 1.07, 1.13, 1.13 |
| A broker of 0cc2578 in the same cluster at the same time | 0.73, 0.67, 0.60 |
| `max_lag_ms: 0` on that topic, back to back | 26, 58, 53 ms |

## What the simulation found

Its checker holds each answer against the time at which each record was logged. It failed in three ways at first, and each time the
checker asked for too much:

- It took records for missing that a skip had gone back over, though they counted already (seed 0).
- It allowed no `stale` in a new table's first second, for long queries and those with a timeout of 2 s (7 of 200 seeds).
- It allowed no refusal in that second (seeds 400, 2000043 and 3000050). A query that would be refused now also waits longer: three quarters of its timeout, not one.

## What is left

- After a broker's restart, `fresh_to` of a table that is already stalled is 1970. That is true, and says little. A mark in the catalog
  would mend it, at the price of trusting another node's wall clock.
- If Kafka loses a tail and is written past the saved offset again between two readings, the ends show nothing. Only the ingester's
  bookmarks do, and the table is stale once it has stopped. The checker excuses records at such offsets.
