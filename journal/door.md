# The door: fair shares, and shedding by queueing delay

At three times the peak, the median wait was 3.6 s and nothing was refused. The [admission of reads](overload.md) sees only what has been sent to the nodes.
This backlog was in the broker's sockets and run queue, where nothing counts it, and nothing knew whose it was.

## The mechanism

Only so many queries run at once as have lately ended within 24 ms. The rest wait in a queue that can be seen, and tenants are served in turn. A broker that has
just started knows no rate, so it begins with few turns and adds more as it keeps up. A backlog of over 60 ms and 256 queries that does not shrink by a quarter in a second
is overload. If it is one tenant's, that tenant alone is refused. The same queue replaced the throttle of cache misses, and also stands before each tenant's reads.

We considered measuring the runtime's own lag instead, and did not build it. It cannot tell a busy machine from a flood, nor see a backlog on the nodes.

What keeps it from refusing the innocent:

- A query gives up its turn when it starts a read that is no small refresh. Otherwise a flood of analysts would hold the turns, and get dashboards refused again.
- While no query gets a version of the catalog, the door is open. An election is no overload.
- A burst shrinks, so it is never shed. A stall that ends leaves a burst.

## The roofline of shedding

If an answer costs *q* and a refusal *r*, then refusing all else at once leaves (*q* − 3*r*) / (*q* − *r*) of the peak at three times the peak. Nine tenths need
*r* ≤ *q* / 21. A refusal took 26 to 32 µs with its socket, and about 25 once it was given before routing. So nine tenths need answers of over 500 µs, or a broker
with cores to spare. A cached panel now takes about 75 µs, at which nothing is left. **The aim is missed there.**

Refusals beyond half of the CPU are therefore held back, for up to a second. A flooder's are held beyond 1,000 a second for each thread.
That slows a client whose connections are limited. It cannot stop one who opens ever more.

## What was tried

`scripts/time-door` gave the cluster two cores, and the driver 4,000 connections. Other work kept the machine's load at 30 to 150 on 32 cores, and each figure
is one run, so only large differences mean anything. Latencies count from when a request was due, so they include the driver's own backlog.

| Three times the peak of cached panels | Peak | Answered a second | In 100 ms | p99 |
|---|---|---|---|---|
| Before, when a panel also cost more | 6,400 | not recorded | 1% of the peak | 4.8 s |
| Refused at once | 18,200 | 12,100 | 36% | 1.0 s |
| The same, when the cores were freer at the peak's measurement | 30,600 | 5,900 | 1% | 2.3 s |
| Held beyond 8,000 a second and three for each answer | 14,400 | about 10,000 | 0% | 2.9 s |
| **Held beyond half of the CPU** | 25,500 | 10,900 | 1% | 2.5 s |

Once refusals are held, the driver runs out of connections, and all its queries are late. We took that over a storm of retries that leaves no time for answers.
In simulated time, where a refusal is free, nine tenths are answered within 100 ms. That was 82% until a standing backlog was served newest first within each tenant too.

Beside a flood, 2,000 tenants sent half the peak. Without one their p99 was 3 to 9 ms. These are their refreshes' p99, and the share that was refused or never sent:

| | A flood of a cached panel | Of distinct counts | Of queries that must be planned |
|---|---|---|---|
| Turns by what a tenant has running, not counting its reads | 142 ms | 397 ms, 33% | 1,987 ms, 28% |
| Counting those, and fewer turns for a flooder while others are slow | 91 ms | 1,627 ms, 26% | 301 ms |
| And none while others wait (three runs) | 93, 119, 779 ms | 646, 928, 1,367 ms; 11,301 lost in the last | 170, 329, 396 ms |
| **And a flooder is only one who is shed, or has two backlogs** (at a load of 150) | 729 ms | 526 ms, 17% | 320 ms |
| The same, at a load of 33. The last two flooders got only 52 and 16 answers a second, so the cores were probably taken | 120 ms | 2,180 ms, 19,610 lost | 2,433 ms, 20,304 lost |
| The same, at a load of 36 | 216 ms | 800 ms; 40 to 65 after the first 2 s | 117 ms; 37 to 59 after the first 2 s |

Plain rotation came first, and was wrong: a query that takes 5 ms to plan got as many turns as one of 75 µs. In the third row the p99 stayed near 300 ms. We think that the largest
innocent tenant fell behind, and was then throttled as a flooder, which the last row changes. **The limit of 100 ms has not been shown**
on real processes, and needs a quiet machine.

On two quiet EPYC cores, `scripts/time-door BATON overload` found peaks of 16,900 to 21,000 a second at 720d608, and 19,700 to 20,800 at 716d079, in three turns each.
At three times that, both answered at most 1% of the peak within 100 ms. The p99 fell from 7.5–7.9 s to 3.4–4.3, and refusals took 2 s in the median. **The aim is missed.**
Beside the three floods, the others' refreshes had a p99 of 176 to 2,276 ms at 716d079, and up to 16,341 of them were lost.
At 4783417 that p99 was 93, 154 and 162 ms beside cached queries, 113, 163 and 82 beside unplanned ones, and 585, 972 and 443 beside costly ones, where 606 to 4,587 were lost.

## A large tenant is no flooder

On separate machines, one admin's panels were refused for 50 s after a zone's cut, and for a minute after a step from 7,500 to 10,000 queries a second. The brokers had cores to spare.
A stall had given that tenant a flooder's backlog. A flooder is held to four queries while a quarter of the others' turns are slow, and slow meant over 12 ms. There the median was 14, of which the
catalog's head took 11. So the tenant never caught up. In simulated time, with 15 ms of network and a stall of 0.7 s, 6,647 of its next 9,000 queries were refused.

| Change | Refused |
|---|---|
| Slow is three times the usual turn, and a flooder may still run eight times what it usually does | 585, in the first of three latencies that failed |
| The turns are enough for three usual turns too, up to 60 ms | None, at 15 and 30 ms, and when 8 ms become 20 |

What is usual is learnt only while nothing waits, so a flood does not teach it. A second reader showed that a tenant could earn a high limit and then flood, so its habit now fades while it is shed. That did not help in the model: others' median stayed at 40 ms, against 7 beside a new flooder.
We had guessed that the number of turns was the cause. It was the smaller one.

A burst of 2,000 long misses again starts within 0.5 s, as under the throttle. Once their queue has stood for 250 ms and nobody is shed, their turns are 2 ms.

[Later work](overload-and-sick-nodes.md) holds reads back while the nodes have queues, and lets a burst of openings wait.

## Still open

- In the model, a flood of refreshes that take 20 ms of the broker's cores each makes others wait 1.2 s.
- The first second of a flood is the worst, since nothing is shed yet.
- A new user who is shed while others' queries are unusually slow for reasons of their own stays at four queries at a time, until it asks less.
