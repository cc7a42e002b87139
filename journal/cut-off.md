# Nodes that reach everybody but deep storage

## The problem

Such a node sends heartbeats and answers pings, so it was given work. In the [run on 183 machines](scale-out.md#faults) a zone lost one store of eight, an ingester was paused, and
467 queries failed. The [audit](audit.md) then showed partitions staying 27 to 47 s behind when ingesters were cut off in this way, where 15 s is promised.

There were two causes. A stalled leader gave way only to a follower that had not itself stalled for a minute, and a follower that could not fetch was never replaced.
And a broker repeated a slow read-through only from its budget of hedges, which a third of the servers used up at once, and then only on one more server.

## Partitions

The danger is in the cure. When the trouble is everybody's, the tails in memory are all that can answer, and moving a partition throws one away.

| Option | Why not, or why |
|---|---|
| Treat an ingester that stalls like one that drains | One dead Kafka broker, or one unreadable file, would follow its partition and empty each ingester in turn |
| Judge by the node's own failed requests | An idle ingester looks healthy in a general outage, and would be given everything |
| **Probe for files that do not exist; move followers, and leaders that suffer, only to a node that is proven fine** | A request a second from each ingester |

Only the last was built. Its first version called a node fine whenever no probe was overdue. A review found that the first ingester to hear from deep storage after a general
outage would take every tail, as would one that woke from a pause, or had one lucky probe in a brown-out. So "fine" now needs a recent answer, and five prompt ones after any
that was not; and a node takes over at most eight tails at a time. The probe only reads. A node that can read but not write is still found by its stall, more slowly.

The audit then took deep storage from everybody, twice in a row, and killed an ingester each time. The second death left a partition with no holder, since the first had never been made up for.
We first wrote that down as a limit. But ingesters could already write a tail's files again from the log, to mend them, so one that is cut off now does the same for the files that it lacks.
That can keep a cut-off follower level, so it is now replaced whether it is behind or not. In a general outage a drain waits for the end.

## Read-throughs

We meant to have servers report their state too. The broker alone turned out to be enough, and also sees a store of which only a part is lost. A read-through that takes over
400 ms, plus time for its bytes, marks its server for 30 s and is repeated without a budget, but only while there is a live, unmarked server to ask. So storage that is slow for all gets
one round of repeats, not a storm. A file that nobody can read marks nobody.

## Measured

One run each, on 8 cores: 3 ingesters, 9 servers, etcd, 600 mixed queries/s of `baton bench run`. One ingester and three servers reach S3 through a proxy. It is stopped for 38 s, and after 3 s
both other ingesters are paused for 15 s, so that every tail must be read through.

| | Before (f59cf1b) | After |
|---|---|---|
| Queries that failed, of 41,591 | 12 | 0 |
| Dashboards' p99 in the worst 10 s | 9,288 ms | 616 ms, and about 105 ms once the servers were marked |
| Ingestion caught up | When the proxy came back | Within 5 s of the pause's end |

The simulation now has runs of this kind. With the old rules 3 of 1,000 of them fail, all on visibility: its few queries never use up the budget of hedges, so it does not guard the broker's part.
