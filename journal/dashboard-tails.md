# What made dashboards' p99 on a large cluster

**From 8 servers to 120, the rate within the limits on every broker now grows from 5,000 to 60,000 mixed queries/s.** The aim was ten times, and over 30,000.
**The faults at 30,000 queries/s still missed their limit.** We found the cause and fixed it, but have not repeated that run. The faults at the target's own
rates then [passed](sampled-history.md#faults).

## The problem

In the [run before](fan-out.md), a refresh asked no data node, and yet dashboards' p99 was over 100 ms on most brokers from 30,000 queries/s on. We blamed etcd's leader,
whose machine was full. To find out, we made a build whose replies said how long they had waited for the catalog's head and for the mirror. We ran it on 24 servers and three
brokers of 4 cores, with a probe that timed etcd from each broker's machine.

| What we saw | Cause | Change |
|---|---|---|
| A slow refresh spent most of its time, 50 to 110 ms, waiting for the head. The probe's reads of etcd took 7 to 11 ms, and 32 at most | A read passes through several tasks. On the broker's own threads, each waited behind the queries that the read before had just released | etcd is read on a thread of its own (61d639e) |
| In the five seconds after each minute, 42% of refreshes asked a server | All windows slide in the same second | The next edge is prefetched (5aeb785). At 4,000 queries/s, 0.1% now ask a server in the ten seconds after the minute |
| When a zone was cut off, a broker that copied checkpoints after their commits had a p99 of 388 ms for five seconds. Two that copied them before had 192 and 200 | A checkpoint that was committed, but not yet copied, was out of reach | Mirrors copy ahead (cb7f76d) |
| Losing etcd's leader holds up all queries for one or two election timeouts | With the 300 ms that we advised, that alone can break the limit of 250 ms | We advise 150 ms. etcd elected no leader in these runs but when one was cut off |

Each broker of that rehearsal had a machine of its own, and it ran once. The first cause is inferred from those timings: we did not measure the four changes apart.

**A wrong guess.** The slow refreshes came in the first 300 ms of each second, when a broker receives all checkpoints. We meant to pace those copies, since they might queue in
front of etcd's replies. The probe showed no such queue. Those are the moments in which the broker's cores are busiest.

**Not built.** Reading the head from the leading coordinator under a lease would hide etcd's elections, but a clock would then carry correctness. Staggering the partitions'
checkpoints would flatten the burst, but each refresh would then open dozens of checkpoints instead of one bundle.

## From 8 servers to 120

The rows, the stream and the queries were those of the [run before](fan-out.md#from-8-servers-to-120): 500 million rows, 100,000 events/s, and 2,000 viewers for each broker. Each broker had
8 cores, shared with its driver. **The servers were smaller**: 8 of them on 12 cores, and 120 on 160 cores, three or six to a machine. The large cluster's three coordinators had 4 cores
each, with etcd beside them. There were 40 ingesters, the built-in log, and the test S3 on 3 or 12 machines. These are virtual machines, whose traffic goes through tunnels on their own cores, and
whose processors differ by up to a factor of two. The binary had the first three changes above, and the timings in its replies.

```sh
baton bench load --rows 500e6 --partitions 40 --end $NOW --shard I/20
baton bench plan --events-per-s 100000 --lasting 12m; baton bench feed &
baton bench ask --url $BROKER --seed $N --qps 1000,2000,3000,3500,4000,4500 --warmup 120 --seconds 20 --record FILE    # one for each broker
```

One run each, 20 s a step; p99 in ms. On the large cluster, the dashboards were opened beforehand and the warm-up was six steps, so that all drivers kept in step.

| Queries/s for each broker | 1,000 | 2,000 | 3,000 | 3,500 | 4,000 | 4,500 | 5,000 | 6,000 | 7,000 |
|---|---|---|---|---|---|---|---|---|---|
| **8 servers**: dashboards | 28 | 29 | 28 | | 35 | | 56 | 98; **104** for the exchange's | **230** |
| Analysts | 487 | 619 | 140 | | 188 | | 209 | 406 | 947; **14 refused** |
| **120 servers**: in all | 15,000 | 30,000 | 45,000 | 52,500 | **60,000** | 67,500 | | | |
| Dashboards, of all brokers | 31 | 36 | 48 | 52 | 65 | **112** | | | |
| On the worst broker | 43 | 54 | 84 | 76 | 93 | **234** | | | |
| Analysts, on the worst | 196 | 341 | 295 | 345 | 401 | 897; **1 refused** | | | |
| Brokers within all limits, of 15 | 15 | 15 | 15 | 15 | 15 | 10 | | | |

- **The growth is between ten and twelve times**, since the small cluster only just missed 6,000. It had 7,000 in the run before, when its servers had a third more cores.
  On the small cluster 140 answers were checked, and on the large one 20 of those during the faults. All were right.
- **Cores stop it, not the network.** At 60,000 queries/s, the servers' machines had 6.6 of their 8 cores busy, and the brokers' 5.7. A broker received 74 MB/s. etcd took 0.6 cores on each member.
- **The average query brought its broker 16 KB**, against 8.6 KB on the small cluster. A refresh asked no node at that rate. An analyst asked 16 nodes, for 324 KB, where it had asked 5 in the run before.
  These servers had less room for extra copies, so the stripes probably lacked the oldest files. We did not confirm that.

## Faults at 30,000 queries/s

The same cluster. The zone had 42 servers, 12 ingesters, the leading coordinator and etcd's leader. **No query of 4.5 million failed, but the limit of 250 ms was missed.**
Dashboards' p99 in ms of the worst 10 s:

| | All brokers | The best and the worst |
|---|---|---|
| Before any fault | 34 | 17, 45 |
| The zone is cut off for 25 s | 122 | 99, 143 |
| It is healed | **473** | 88, **602** |
| The zone is cut off from S3 | **365** | 77, **464** |
| Four ingesters of another zone are paused besides, for 15 s | **455** | 221, **545** |
| That is healed | 200 | 132, **255** |

Each of the four peaks lasted under a second, and came when partitions got new leaders while their former ones were still in the cluster. The slow queries had waited 120 ms
for the mirror, and had then all asked the same one to three ingesters. We take it that the mirror was still waiting for a checkpoint from the former leader, and that the queries then held up its copy from the new one.

Commit f35e87d changes three things. A mirror turns to a new leader at once. A slow copy is also asked of the other holder, instead of being dropped. And only eight refreshes
at a time may bypass a late mirror, which serves a quiet broker as before and keeps a busy one from crowding the ingesters.

We reproduced the peaks on one busy machine, by draining and undraining three ingesters in turn during this load:

```sh
baton up --dir DIR --servers 2 --ingesters 6 &
baton bench load --rows 2e6 --partitions 24
baton bench run --events-per-s 30000 --qps 4000 --viewers 200 --warmup 6 --seconds 28
```

In two alternating runs of each, dashboards' p99 in the worst 10 s was 161 and 116 ms before that commit, and 24 and 17 ms after it. **Whether it holds the limit at 30,000 queries/s is not known.**
