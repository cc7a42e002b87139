# The job, the number, the target, and why the protocol is as it is

## The job

Answer dashboards' and analysts' group-by, top-N and time-series queries over windows that span live and historical
events, while the stream is ingested, late events arrive and files are compacted.

## The number

The highest open-loop query rate per core, every role counted, at which each class of query meets its own limit:
100 ms at p99 for dashboards, 1 s for analysts. An error, a refusal, a partial answer or a wrong answer counts as an
infinite wait. Open-loop matters: a driver that waits for answers slows down with the system and hides its worst moments.

## The target

An ad exchange: 600,000 events/s on 40 partitions, 18 months of history (28 trillion rows), 120 data nodes with two
copies, 1,500 queries/s. With 32 cores a node that is 2.6 core-seconds a query. One core sums about 1.5 billion rows a
second into a few hundred groups, so a year (19 trillion rows) is 12,600 core-seconds: 4,800 times too much. No kernel
closes that gap. A query has to cost what its answer and its fresh edge cost, which is why summaries
([summary-forest.md](summary-forest.md)) and reuse ([sliding-windows.md](sliding-windows.md)) are part of the data model
and not bolted on.

## Why one catalog version decides

Druid's broker builds its timeline from what nodes announce. Its issue tracker shows where that leads: a segment that
nobody announces does not exist, so answers are silently partial; "dropped" can be heard before "loaded", so a move makes
a gap; two replicas at different offsets make counts go backwards. Each has been patched with a delay. All have one
cause: *where* a row is decides *whether* it counts.

So we separate the two. A linearizable catalog says which rows count; a query pins one version of it and must account
for every piece of that version. Loading, dropping, retrying and hedging can then cost time and nothing else.

| Option | Why not |
|---|---|
| Announcements, with drop delays | A timer carries correctness. A pause longer than the timer gives a wrong answer. |
| Replicas that each read the log, and answer with what they have | Fresher by up to a checkpoint interval, but answers go backwards between replicas, and show events that a crash may take back. |
| Offsets in the query, chosen by the broker | Fixes replicas, but two brokers disagree, and nobody can name what is missing. |
| **Visible means saved: the catalog holds `cut`, `sealed` and `saved`** | Costs a checkpoint interval of freshness and one read of the head for each batch of queries. Chosen. |

## Choices made at the start, and what they bought

- **Only brokers and coordinators hold the catalog.** Requests to servers and ingesters are self-contained (file, size,
  checksum, masks). With 120 servers and 900,000 parts, a copy on each would be tens of gigabytes in all and 120 more
  readers of the sequence, for nodes that decide nothing.
- **One file format for everything**: checkpoints, the in-memory tail, seals, loads, compacted files and summaries. One
  set of kernels, one set of checksums, and the tail's fallback is just "read its files".
- **File names are drawn at random for each attempt, and stamped with a catalog version.** A late write overwrites
  nothing, and the stamp lets one number (the floor) make all old uncommitted files uncommittable, so they can be deleted.
- **Clients' changes carry a request id** (`Op::Once`). A delete that is retried after a timeout must not run twice: the
  second run would take events that arrived in between.
- **Clock, randomness, threads, network and storage are passed in**, so the real roles run in a seeded simulation.
