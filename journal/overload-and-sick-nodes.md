# Overload that sheds only the excess, and nodes that are far worse than their peers

[On 120 servers](where-the-time-goes.md), holders that were merely busy made brokers read deep storage, which ingestion also needs, and the cluster never recovered.
`testing/sim/src/overload_scripts.rs` reproduces that, and has a script for each kind of sick node.

```sh
cargo test --release --workspace --test seeds overload:: -- --nocapture    # prints the simulated figures below
```

## What made it spread

| Loop | Why nothing stopped it |
|---|---|
| A slow holder's piece went to the other, and from there to deep storage | "Slow" was 60 ms, whatever the others took. The second holder counted as the last, although the first was still at work |
| Busy nodes were taken for dead | A ping that waited 60 ms allowed a repeat without any budget. A broker that was itself held up found all nodes silent |
| Servers sent half of their fetches twice | The delay for that is learnt from successes, 9% at a time, and had no budget |
| Partitions changed leaders, and those fetched their tails | A follower counted as fine if its probes were answered. Probes carry no bytes |
| Jobs, moves and extra copies took the store's bandwidth | Backfill was paced by CPU time alone, with ten minutes saved up |
| Nothing was refused until queries took a second | The door measured the broker's work. A turn ended after 100 ms, or 8 ms for a miss, whatever the nodes did |

## One measurement: the delay at the typical node

For each role and priority, a broker takes the median wait of each node's replies in 100 ms, and the median of those (`broker/src/delays.rs`). A wait is the request's time, less its CPU time and the
node's quickest reply. Only replies count, so a dead node changes nothing. We considered a quantile over all requests, and did not build it: one sick node of three would raise it, and so hide itself.

- **A hedge** is due only at four times that delay. While the delay is over 20 ms, repeats after a short silence or a refusal need the budget of 4% too. Limits on silence grow with what pings wait.
- **A piece leaves its holders** only once each has *failed*: it is gone, has been silent for 400 ms, is overdue while its peers are prompt, or says twice that its threads are stuck. That covers deep storage,
  a summary's children and giving up live shards. The cost is that a slow sole holder is left after a second or two, where it was after 180 ms.
- **Reads wait on the broker** (`door/nodes.rs`). Each priority and size has a number of turns, which falls by an eighth each 100 ms while its own requests or more urgent ones wait too long, and otherwise grows.
  The queue is the door's, so tenants take turns and a standing backlog is refused at once. There are never fewer than 8 turns, or 16 and 32 for refreshes, because a delay may have other causes than load.
  Only while refreshes or pings wait 75 ms do the 8 become 4. That took a simulated refresh's median from 200 to 115 ms, and cost up to 5% of the answers. Shrinking by a third at twice the target gained nothing.
- **A backlog of openings** is not shed for up to 3 s, as long as it could be done within 3 s.

A query that waits keeps its version, and ingesters dropped handed-off rows after 3 s. With the simulation's shorter times, that alone sent 172 of 8,664 scans to deep storage. So `--linger` is now 8 s.

Two more things were wrong with gathering. `try_join_all` polls every request at each wake if there are up to 30, and with more it shows a refusal only after all earlier replies. Each request is now woken by itself. That gain was not measured.

## Ingestion first in deep storage

A write *waits* if it takes 400 ms more than twice the node's quickest and the time for its bytes. So a store that is always slow is not overloaded. While a third of the writing ingesters wait, the leader
raises a *pressure* each second, up to 5. Each step halves the jobs, the rate of moves and the bytes that queries may have in flight, and any pressure stops hedged fetches and extra copies. An ingester whose
own writes wait takes over no stalled partition. Hedged fetches also have a budget of one in seven.

That reacts only once harm is done. In a later run on the cluster, backfill alone made servers read 1.85 GB/s, and every request then waited 50 to 600 ms. So backfill also has a fixed budget of bytes, about 100 MB/s by default,
and starts four jobs at a time. The budget has only a unit test.

## Sick nodes

**Brokers** report how often a timer was 10 ms late or their door had a queue, their rate of queries, and the data nodes that they cannot reach. The leader compares them (`coordinator/src/sick_brokers.rs`), which gives one place
for the rule that most must stay. A sick broker then stands back as [one that returns](returns.md) does, and so only while another says that it serves.

- We did not compare latencies or failures, since those follow from who asks what. A broker with twice its peers' queries is busy, and its clients would strain the next one.
- The first timer had a fixed 200 ms, and never found a broker that ran for a fifth of the time: it woke in the same part of each period of the quota. The pause is now random.
- A starved broker seems well as soon as its clients have gone, so its rest doubles with each relapse. In ten minutes it is tried five times.
- Passing single queries to a peer would need no load balancer and no rests. It needs requests and sessions to be forwarded with their credentials, and was not built.

**An ingester** loses a table's partitions if most of them have a backlog that is 4 s old and under half of what arrives is saved, while two thirds of the others keep up (`partitions/laggards.rs`).

## Measured

The simulation has four servers and three ingesters, each with one queue and 12 ms for a scan, and a store with 15 ms for a request. Every answer is checked. The capacity is what 20 waiting clients get.
"Before" is one seed at 440f6bb6, which still had mirrors, with an earlier form of the scripts that asked one scan instead of twenty and drew shorter times for keeping old rows. "After" is two seeds.
**The changes were not measured one by one.**

| At twice the capacity, for 20 s after the first 5 | Before | After |
|---|--:|--:|
| Answers' median; p99 | 2.4 s; 9.7 s | 0.35 and 0.41 s; 0.50 and 0.83 s |
| Answered, as a share of the capacity | 122%, since mirrors began meanwhile | 96% and **88%**, where the aim is 90 |
| Timed out | 105 | 0 |
| Scans that read deep storage | 1,366 of 10,996 | 0 of about 9,000 |
| Refusals' p99 | 4 ms | 4 ms; in the first 5 s, 3.7 s |
| Refreshes' p99 beside that load | 2.1 s | 0.21 and 0.36 s |

The script requires 80% of the capacity, since that is measured only to within a tenth, and 400 ms for refreshes. Its first draft had 90% and 250 ms, and missed the latter.

With a store that is too slow for everybody, partitions changed leaders before, and now do not. The simulated store never collapsed as the cluster's did, since its requests cost the same however many there are.

| Fault, three seeds | What happens now |
|---|---|
| A broker runs for a fifth of the time | It stands back after 4.4 to 4.7 s |
| A broker reaches no data node | After 2.5 to 2.7 s |
| An ingester reads a third of what arrives | Events are at most 5.3 to 6.8 s late, and over 3 s late in 8 to 14 of the next 200 seconds |

On real processes, 2,000 dashboards of five panels opened within 2 s, on 20 million rows. The eight cores were shared, at a load of 110 to 130, so the nodes got one or two. The new build had little optimisation. Each figure is one run.

| | Refused before | After |
|---|--:|--:|
| Ten shapes that have summaries | 35% | None, with a p99 of 4.8 s |
| 60 shapes without | 63% | 62% |

On a quieter machine the old build also answered all of the first kind, so this shows a gain only under that load. The second kind needed far more than 5 s of those cores.

On the target's cluster, 520e5873 ran the production mix at the target's rates without a collapse. It has many other changes too, above all far fewer requests for a query. While tuning ran, brokers made 365 second tries
a second and held 15 reads back, and servers made almost no requests for ranges.

## One full node is no overload

On the target's cluster 1.8 queries a second were refused without any fault, and a cut-off machine failed 195. The messages were not kept, so we looked in the simulation, whose nodes until then never refused.
With nodes that refuse at a queue of eight, it showed both. **Every failure was one node's refusal.** While the nodes were strained, the other holder was asked only within the budget for hedges, and that was spent.
After a cut, the other holder got twice its load. If it refused, the query waited 3 s for the silent node and then failed.

A refused request of up to 30 million rows is now sent again, after growing pauses, for 3 s or an eighth of the timeout (`gather/refusals.rs`). Five answers earn one such request, so a real overload still gets its 429 at once.

| Refused of about 11,000 queries in six seeds of `a_part_of_the_nodes_fails_under_load` | Before | After |
|---|--:|--:|
| Each server in turn takes twenty times as long for 0.5 s | 297 | 0 |
| A server and an ingester are cut off for 12 s | 49 | 0 |

It costs waiting. Beside the slow servers, refreshes' p99 rose from 0.4 to 0.7 s to 1.2 to 1.9 s in the seeds that had refusals, since the queries that were refused are now the slowest. At 2.7 times that load, 67 of 8,920 refreshes
were refused where 1,891 had been, and dear queries gave way in their place. A third more load than the script's still gives some refusals. Two wrong guesses: charging each repeat to the budget mended only a fifth of the failures,
and to repeat only while the typical node is prompt mended no more, since a node that refuses replies fastest, and so counts as typical.

**The script's load beside the hiccups has since been lowered,** from 45% to 35% of the healthy capacity for each kind of query. Other changes raised one seed's capacity from 103 to 139 a second, and 27 dear queries were then refused.
Its lanes showed a real overload: the typical server kept refreshes waiting 30 to 90 ms, since the hiccups take a third of the servers' time. The aim is for 80% of what remains. Two changes of the system did not help:
not counting a repeated refusal as a delay left 13 refusals, and a longer wait in the lanes gave 76. That seed now sends 48 queries of each kind a second, where the table above had 46, and without the repeats it loses 83.

Two changes come from reading, and no script shows their gain.

- Once 128 reads were a second old, a broker refused all others, whichever nodes they needed. It now refuses only those that would go to a node with an overdue request.
- A lane sheds only a backlog of over 64, and at its fewest turns that takes 10 s. A wait there now ends with a 429 after about 5 s, which a unit test shows. At 3 s it kept a long backlog from being shed, and `twice_the_capacity` failed.

**The 16 analysts' queries that [timed out in two comparisons](measurements/adx-with-live-shards.md) are not explained for certain.** That wait in a lane is one candidate. A likelier one is on the nodes: a class with fewer than eight scans is never behind, an expensive
class gets a few hundredths of a core on a full machine, and a step of 25 s has room for two such eights of 10 s. We did not reproduce it. `baton_broker_refusals_total` and the history of `sys.queries` can now tell them apart.

## Still open

- **Refreshes still suffer beside analysts on that cluster.** They waited 430 ms at p99 for 0.5 ms of work, and 0.2% of the queries were refused, in bursts. Two brokers refused 40 each in an interval in which they held at most one
  read back, so the refusals probably came from single nodes. The messages were not kept. Analysts' pieces are small enough to count as cheap, and run at niceness 5: 118 such threads were queued for 120 cores, and 32 that answer requests.
  To try: send the size of the whole read with each request, so that a large query's pieces run on the expensive threads, and let a lane heed a high quantile of the nodes instead of the median. Neither was measured.

- **The rule for ingesters was too late on the cluster.** A host twice kept five of a machine's eight cores for about 40 s, and events were 19 and 24 s late. Its ingesters got partitions back a minute after the first time, so some rule had fired.
  The second time, the coordinators were being restarted too. By the code, an ingester with 40% of its cores may save about half of what arrives, which is the rule's threshold, and a report without a lag starts the 4 s again.
  To try: keep the mark through such reports, and act on any backlog that grows while the peers have none.
- **A slow holder of a live shard keeps it.** Brokers avoid it after a hedge, but the coordinator does not replace it.
- **A new broker** takes nobody for a flooder until it has seen 2 s without a queue, unless that tenant is being shed. No test shows that this ends the refusals of a large tenant after a restart.
- **The first seconds of an overload** of openings look like a burst, so those queries wait for up to 4 s before they are refused.
- The fewest turns of all brokers together can fill the nodes' queues. In the simulation that is why refreshes take 0.3 s beside dear queries, and not 0.1 s.
- If only a few nodes are overloaded, the typical one is prompt, and nothing is held back. Those nodes then refuse by themselves, and their reads wait.
- The clients of a broker that is paused or cut off fail until their balancer notices. That was 161 and 230 queries on the cluster, and must be much of a zone's 1,660.
- Openings that come together do not share their reads. The audit has none of these faults, and no sick broker has been tried on real processes.
