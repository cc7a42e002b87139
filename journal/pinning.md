# Pinning a version without the catalog

Clusters with three coordinators now [poll a majority of those](quorum-pins.md), and all clusters read while they poll.

**The problem.** Every query read the head from etcd. Without a quorum no query was answered, even from a warm cache. A paused etcd leader took
dashboards' p99 to 1,036 ms, and etcd used nearly as much CPU as the brokers.

## The options

Promise 6 does not need the head. It needs every version that a client has been shown. Only the last option was built.

| | Against it |
|---|---|
| Answer from the newest known version | A broker cannot tell a dead etcd from being cut off. It remains as `allow_stale`, marked and bounded |
| A read lease | A clock would carry correctness |
| Show a version only once all brokers know it | Pins are free, but one dead broker stops all others, unless a lease ends |
| Ask only the leader | It may be deposed, and its last commit is in doubt whenever etcd fails |
| Ask all brokers | A new broker must be known to an old one, so a lone broker could not be replaced |
| **Ask all brokers and coordinators, or else etcd** | It needs etcd or every one of those. A new broker needs a leader |

Nobody ever waits to *show* a version, so no fault that was harmless before blocks anything. The exception is the replacement of all brokers and
coordinators by new names at once. The old ones may then be answering each other somewhere, and without a clock only an operator can rule that out.

## The model

`testing/models/pin.pml` was written before the code. It has two coordinators, two brokers, restarts, lost replies, registration and forgetting. The claim holds
for three commits (2.4 million states) and for four (29 million), and fails without any one of its eleven rules. A first form, with five nodes and any number
of polls, had not ended after five minutes, and nor had one with four.

Writes, revoked grants, leases and the start of a file's grace period are all one step there: a leader acts on its commit. The model has no files,
and no takeover.

The simulation's check of promise 6 compared answers with any commit that *any* node had seen. A new leader may now commit unseen, so it compares with what
witnesses have seen, and apart from that with every earlier answer and acknowledgement. 800 seeds with outages passed. Ten planted bugs were each caught within 17 seeds.

## What a pin costs

`scripts/measure-faults BINARY none --qps 1500 --rows 2e5 --viewers 100`, with three brokers and two coordinators, in turn on a very busy machine.
The figures are µs of CPU time for each query, idle work included. The binaries also differ in their caches, so the brokers' figures say little.

| | etcd | Coordinators | Brokers |
|---|---|---|---|
| Reads of the head (720d6083) | 347, 250, 412 | 23, 21, 22 | 419, 352, 461 |
| Polls (b73eb44c, `--pin-linger 0s`) | 66, 112, 63 | 70, 50, 84 | 379, 336, 444 |
| Polls, and a linger of 5 ms | 66, 64, 68 | 63, 76, 79 | 354, 399, 422 |

At 500 queries a second for each broker, the linger gains nothing that can be told from noise. It caps a broker at 200 rounds a second, or one for 16 queries,
which should matter at higher rates. That has not been measured.

**The roofline.** Without a clock, a pin needs a round trip that begins after its query arrived, so only sharing makes it cheaper. Here a coordinator
took about 60 µs for a request, and a round has four requests for two or three queries. So a pin still costs well over the 100 µs that a whole refresh should. To bring it to a fifth of that, a round
would need about 25 queries, which at this rate is a wait of 50 ms. We kept the latency.

## The table of faults

`scripts/measure-faults`, with all nodes on two cores, at 2,275 queries/s, which was 70% of the peak. Each figure is one run, on a machine whose other
work shared those cores. No query failed but those on a lost broker. The peak, etcd's rows, S3's first row, and a zone's pause and cut are of b73eb44c.
The others have the fixes below.

| Dashboards' p99 in ms, worst 10 s | Kill; return | Pause; return | Cut; return |
|---|---|---|---|
| None | 15 to 32 | | |
| Server | 23; 22 | 22; 21 | 19; 16 |
| Ingester | 29; 20 | 17; 28 | 39; 22 |
| Leading coordinator | 26; 22 | 28; 18 | 28; 23 |
| Built-in log | 23; 66 | 14; 34 | 12; 68 |
| Broker | 226; **259** | **778**; 28 | 28; 51 |
| Zone, with both leaders | 97; **384** | 182; 131 | 31; 20 |
| etcd's leader | 27; 39 | 28; 24 | 26; 21 |
| etcd's quorum | 9; 49 | 9; 30 | 7; 39 |
| S3 | 12; 63 | 13; 46 | 12; 50 |
| S3, for 40 s | | 9; **306** | |
| S3, while a server, an ingester and a broker restart (two runs) | | 177, 241; **721**, 127 | |

The cuts of a broker or a zone came just after its pause, so the other brokers had its panels cached. Expect a first cut to cost what the pause did.

**The worst rows were a broker's return, at 1,115 ms, and restarts without S3, at 5,660.**

1. We guessed that each query rehearsed its shape in the worker, and that a restarted ingester waited 100 ms for rows that could not come. The code did both, and
   no longer does. But that gave 1,049 and 4,592 ms, so neither was the cause, and their gains alone are not known.
2. The slow queries all *ended* at about the same moment. A new broker makes queries wait until it has seen each table caught up ([freshness](freshness.md)),
   for a second, or for three without S3. It said that it was ready meanwhile. Without that, the rows are at 259 and 177 ms.

**What is left.**

- When a broker goes or comes, a third of all panels miss the cache within two seconds, and that fills the cores. A broker could open its peers' panels before it is ready.
- When S3 returns, ingesters read their backlog on up to 16 threads each, at the priority of brokers. Here they took 0.85 of the two cores for a second.
  A lower priority was not tried, since it would cost visibility under load.
- No broker or coordinator can start without etcd, and no coordinator without deep storage.
