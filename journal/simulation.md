# The seeded simulation

[docs/development/simulation.md](../docs/development/simulation.md) says what it does; [bugs.md](bugs.md) what it found.

## Decisions

- **Its own scheduler, on Tokio's paused clock.** `watch` channels wake their waiters in a random order, which can be seeded only with an
  unstable flag for the whole build. Every task goes through `Env::spawn` anyway, so 200 lines keep the ready ones in a sorted list and let the
  dice pick. That also gives kills and pauses at any await, and a different interleaving for each seed. Turmoil and madsim would have needed
  their own sockets or their own Tokio under the roles; neither was tried.
- **Storage keeps the contract and no more.** Each unsynced change survives a loss of power by its own throw of the dice. Common file systems
  are kinder, and would have hidden the one bug that lost events.
- **Each seed draws a few kinds of fault**, and its own rates and limits. One in eight has only single kills and pauses, and then no query may fail.
- **Answers are checked at the end**, against a model of rows. An answer can count an event whose append has not been acknowledged yet.

A seed is about 70 simulated seconds and 200 queries. It takes 0.25 to 0.4 core-seconds in the dev profile, with assertions on.

## The checks can fail

`scripts/plant-bugs` makes each change in a scratch copy and runs seeds from 0. Nothing in the product knows of it.

| Planted | First seed | Caught as |
|---|---|---|
| Rule 1: a checkpoint may overlap `saved` | 28 | Promise 1 |
| Rule 1: a taken position is assumed to hold our commit | 0 | The cluster does not settle |
| Rule 2: a broker that cannot read the head uses its newest version | 4 | Promise 6 |
| Rule 3: an ingester answers for whole batches | 5 | Promise 1 |
| Rule 3: an ingester answers for whole bundles | 0 | Promise 1 |
| Rule 4: dropped rows are answered for as none | 2 | Promise 2 (wrong rows, in a replaced interval) |
| Rule 5: rows that have not arrived are answered for as none | 1 | Promise 1 |
| Rule 6: compaction commits though an input has gone | 13 | Promise 1 |
| Rule 7: garbage is deleted without a floor | 0 | A needed file is deleted |
| Rule 7: a file below the floor can be committed | 52 | A needed file is deleted |
| A mix of versions: a replacement does not hide the tail | 0 | Promise 2 |
| A late event lost: compaction overshadows what was appended meanwhile | 1 | Promise 2 |
| A late event lost: compaction merges across a replacement's fence | 41 | Promise 2 |
| A needed file deleted: the sweep forgets tails and loads | 2 | A needed file is deleted |
| A server acknowledges a copy that it has not written | 0 | Promise 4 |
| A broker passes over one lost piece | 8 | Promise 1 |

**Rule 6 went unnoticed at first**, in 2,000 seeds. I guessed that jobs were too quick for anything to overtake them, and made them stall: still
nothing in 1,000. One leader's jobs never share an input, and a deposed leader cannot commit, so the rule is a second guard. The simulation now has a
client that compacts behind the coordinator's back. The other rows were measured before these two additions.

**For 0.3, the simulation caught 35 of the 37 bugs that the script plants for it,** on commits from 8fa5a64 to b33bdf3. The three bugs in shaping were
written for `--audit`, and need `first=3000000` in the environment, since lower seeds shape no records. So a plain `scripts/plant-bugs` is expected to report them as not caught.
With that setting, `tail-rebuilt-by-the-newest-definition` was caught at seed 3,000,159. **`old-definition-read-after-its-update` was missed in 400 seeds,** and
`replayed-records-are-kept` was not tried.

## What broke the replay

**Seed 505,000 gave two different runs** once live shards were added. The leader kept each holder informed by a future of its own, all in one `FuturesUnordered`, and
all waited on the `watch` channel of its commits. The scheduler sorts *tasks*, so within that one task the channel's random order decided which holder was sent its list first.
Each holder now has a task. The overlapping rounds of a quorum's pin have the same shape, and the test of replays has no seed with a quorum.

**Seed 977,003 began a join on the empty version** that a broker has before the cluster's first commit, as its guess of the version that the pin would give. That version has
no format, and so no stages. A broker no longer guesses it.

## Many seeds

`baton-sim --first N --seeds 12500` on eight machines of 8 cores, 10 minutes a run.

| Seeds | Failed | |
|---|---|---|
| Some thousands below 18,000, while it was being written | 12 | The first four bugs in [bugs.md](bugs.md) |
| 1,000,000 to 1,099,999 | 2 | The built-in log's lost group, and a fault in the simulation itself |
| 2,000,000 to 2,099,999, after those fixes | 1 | The last good copy released |

The fix for the last has been through the test suite's 1,000 seeds only.

The second 100,000 were 85 simulated days: 19.8 million complete answers (8.5 million from a cache, 2.5 million from summaries), 67,000 partial ones and
831,000 errors; 13.7 million checkpoints, 4.4 million handoffs, 2.3 million compactions, 307,000 elections and 38,000 rollbacks; 445,000 kills, 338,000 pauses,
120,000 partitions and as many losses of power.
