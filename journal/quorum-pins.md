# A pin that waits for no slow node

**A query now reads while two of three coordinators confirm its version. In the simulation its median fell from 14 ms to 6, where one request takes 4.**
The price is that a version may be shown only once most of the three have it, or every broker. [The manual](../docs/concepts/versions.md) has the rules, and
[pinning](pinning.md) the design before, which clusters with fewer coordinators still use.

## The problem

On 46 machines with busy hosts and a least round trip of 2 ms, a refresh that asked no node took its broker 19.5 ms at the median. Pinning was 17.5 of them, and 78 at p99.
One request to a node took 5.8. A query lingered, waited for the round under way, and then for the slowest of eight nodes, or for etcd. Polls grow with the square of the brokers, so beyond eight nodes all went to etcd.

## What any answer must cost

Without a clock, a query needs a message that was sent after it arrived. That round trip cannot be removed, but it can run beside the query's own.
And if a poll may skip some node, then that node and etcd must not be enough to show a version. So **a poll that skips a slow node means that somebody waits before showing.** The old design had chosen never to wait.

| Option | |
|---|---|
| Overlap the old poll with the read | Built. It gains one request's time, and still waits for the slowest node or for etcd |
| A majority of three, before the read | Built. It waits for no slow node, but still adds a round trip |
| **Both** | Built, and the default |
| Ask only the leader | It may be the slow node, and it needs a majority anyway to know that it still leads |
| Let the node that is scanned vouch for the version | No further message, but every server would have to hold a version before it is shown, and one paused server would stop all answers |
| Brokers as members of the quorum | It would serve clusters with two coordinators. But two machines with a broker and a coordinator each would stop when either is lost |

Commit cc5893cd has a switch for each half, and e12a3304 removes them.

## Measured

`cargo test --release --workspace --test seeds print_the_times -- --ignored --nocapture`, in the simulation, so only waiting counts and no CPU time. Six brokers get 260 queries a second each, and
every query asks one node. Each message has a random delay, in whole milliseconds, so that a request takes at least 2 ms, 4 at the median and about 50 at p99. A slow node is 8 ms further away each way.
The cells have the median and p99 in ms. Each is the middle of three seeds, with the worst p99 in brackets.

| At 5 commits/s | Neither | Overlap | Quorum | **Both** |
|---|---|---|---|---|
| No fault | 14; 97 (117) | 9; 68 (76) | 9; 54 (58) | **6; 47 (52)** |
| A slow coordinator | 14; 89 (94) | 10; 80 (86) | 11; 54 (58) | **7; 49 (52)** |
| A slow broker | 13; 81 (138) | 9; 77 (92) | 9; 53 (55) | **6; 50 (53)** |
| A paused coordinator | 12; 204 (460) | 9; 351 (464) | 11; 54 (56) | **7; 52 (55)** |
| A paused broker | 12; 246 (294) | 9; 361 (528) | 9; 55 (60) | **6; 51 (52)** |
| No fault, at 20 commits/s | 18; 116 (166) | 14; 97 (380) | 9; 55 (56) | **6; 52 (52)** |
| Reads begun for each query, at 5; 20 commits/s | 1 | 1.11; 1.37 | 1 | 1.03; 1.09 |
| Requests of polls and commits for each query | 0.5 | 0.5 | 2.9 | 2.9 |

The aim was a median of 1.5 times one request. It is just met, and missed at 1.75 while a coordinator is slow, since a poll then needs both others. The p99 is that of the request itself.

- The first two columns mostly read the sequence, which the last row does not count. It is simulated as files, not as etcd, and they also have the leader's pushes, which the old build lacked.
- **A quiet broker pays three small requests for nearly every query.** Rounds overlap, so that no query waits for the one before. A busy broker begins at most 600 a second, or one for 16 queries.
  Asking two members, and the third only after a delay, would save a third. It would also wait for the slower of two, and was not built.

## What it costs in a failure

A plain majority would stop all queries when two coordinators are down, even with etcd up. Three things narrow that.

1. Only brokers poll, and each counts its own version. So a version that every broker has is safe too, and queries go on without any coordinator.
2. The leader ends the quorum when two members are down, and replaces one if it can.
3. With fewer than three coordinators there is no quorum.

What is left is the loss of two members and a broker at once. They may be answering each other somewhere, which only an operator can rule out, by `baton node forget`. Before, that loss did no harm while etcd was up.
In return, a cluster without etcd now survives the loss of a coordinator and of any brokers, where any one of them used to stop it.

## The model, and the planted bugs

`testing/models/pin.pml` was extended before the code. With four nodes and three commits, the claim holds for nodes that join and leave (2.4 million states), for changes between quorums whose majorities
do not meet (11 million), and for both with a quorum of one (18 million). It fails without any one of its 22 rules. A restart forgets everything there, which covers old and empty disks. One broker may be of 0.4.1.

`testing/sim/src/pins.rs` builds the partition that each rule is for, and asserts which side is served. `scripts/plant-bugs` has nine bugs against those tests. Each made an answer go backwards there, in one build that had them all behind a switch.
The rule that no quorum is named beside 0.4.1 has no bug there, since the simulation runs only one build. Three older planted bugs were fitted to the new code, and not run again.

On real processes, `testing/bugs/repro/promise_with_a_quorum.py` pauses etcd 14 times while brokers and coordinators pause and restart. None of its 25,957 answers went backwards.
**The audit has two coordinators, so neither it nor its upgrade meets a quorum.**

**The simulation's check of promise 6 had to change.** It held an answer against every version that any witness had seen. A version with a quorum now counts once most of that has seen it, or
once it has been acknowledged or answered from. The outage in which only the leader knows some commits now also cuts its pushes, or it would no longer meet its case.

## What went wrong on the way

- **A change of quorum could starve.** The leader waited until its *newest* version was held by the old quorum. With a commit every 50 ms, that could be always out of reach, although the announcement had long been held.
  A scripted partition showed it. The leader now waits for the announcement itself.
- **Busy brokers made half as many rounds again as they should.** A rule that spares a lone client the linger took any round with one query for such a client, and at a third of the linger that happened by chance.
- **A dropped guess looked like a cancelled query.** Tuning would have logged it as a miss of the cache, and the second run would have made a new filter look like a dashboard's. Both were found by reading.
- **Two tests counted what the new rules had changed.** One expected no commit from a lone leader after its pause. That leader now announces the end of the quorum, for the two coordinators that
  the test has really killed. The test requires exactly that commit, and none after a second pause.
  The other allowed a refresh from live shards one request, but a missed guess reads twice. It now allows one for each version on which the query began, and a second version for at most one refresh in ten.
- **`baton up` with fewer nodes never answered.** With one coordinator of three and one broker of two, no version reached most coordinators or every broker. It knows which of its nodes it no longer starts, and now has them forgotten.

## Left to try

- A guess is wrong whenever a commit arrives during the round, though mostly nobody had been shown it when the query arrived. If members told the version that they *have* from the one that has been *claimed*, and the leader
  claimed a round trip after its push, few would be wrong. A query that starts again [keeps what it has read](live-shards.md#a-missed-guess).
- A restarted coordinator counts only once it has read etcd, so an outage of etcd survives one restart and not two.

## The rest of a refresh's CPU time

The aim was 120 µs for a refresh, from 212, and **it is missed.** A profile of 0.4.1's broker, on a very busy machine at 2,000 refreshes a second, is flat. The kernel has 23%, the allocator 9% and copying 3%, and no other function
has 2%. So no local change gains much. What is left to try is to keep a panel's encoded reply with its cached result, and to find it by the request's bytes.

Only `as_of.offsets` was changed. Its text was made by `fmt`, once for each thread and version, and a thread kept one table's. With several commits a second and eight threads, that is every few queries. It is now made once for
each table and version, without `fmt`. The gain was not timed.
