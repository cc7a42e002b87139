# Who leads, and who is taken for dead

Any coordinator may claim the next epoch at any time without harm: its commit takes a position in the sequence, and the
last leader's next append finds that position taken. So the election is only about liveness. A dead or useless leader must
be replaced within a few seconds, and a working one must be left alone, since each change cancels the running jobs and
costs an inventory of every server.

## Options

These were weighed on paper; only the last was built.

| Who decides | Why not |
|---|---|
| A lease in the catalog | An idle cluster would commit for ever. A leader that reaches the catalog and no node would keep its lease |
| A standby that stops hearing the leader | With a cut between just those two, each takes over from the other without end |
| **The nodes** | |

Every node already sends heartbeats to every coordinator. Each now says whether any leader has welcomed it in the last
1.1 s. A standby claims when most *registered* nodes have said no for 0.4 s, plus 0.5 s for each standby that it hears and
whose name comes first. That one rule covers a leader that is killed, paused or cut off. A leader whose commit hangs for
1.5 s, and four times as long as usual, stops welcoming, so one that has lost only the catalog is replaced too.

A majority cannot be required, because most nodes may really be dead. A standby that hears only a leaderless minority
claims if the catalog has also stood still for 1.5 s, by a fresh read of its head, and doubles that time whenever it has done so. On the small side of a
cut it therefore never disturbs a cluster that is ingesting. In an *idle* cluster it does take over, and is deposed again:
under ten times in the first ten minutes, and then every six minutes. A standby that hears nobody never claims.

On the simulated clock of `crates/coordinator/tests/cluster`, a checkpoint is saved again 1.84 s after the leader is killed,
and 1.80 s after it is paused or cut off, with exactly one change of epoch among three coordinators.

## Silence is measured in other nodes' heartbeats

A coordinator that wakes from a pause, or whose network returns, finds everybody's last heartbeat minutes old. Given the
wall clock, it would hand all partitions to the first ingester that it hears and start repairing every server. The first
idea was a ticker that notices its own pause, but that does nothing for a cut. Instead the membership has its own clock,
which a heartbeat *from another node* advances by at most 250 ms. With one other node alive it runs at full speed.

## Leaders that are alive and of no use

An ingester that is cut off from the log or from deep storage goes on sending heartbeats. If it says that it is slowed, and
`saved` stands still for 4 s, its follower takes over, and it is handed nothing for a minute. When the trouble is everybody's,
a partition thus changes hands about once a minute. Full memory does not count: the follower holds the same tail, and the
change would only throw away the seal that is about to free it.

## Refusals

A change is judged on the leader's draft, which is worthless if the leader has been deposed: it would tell a client that a
load does not exist while its successor has just committed it. A refusal is therefore held back until that draft has been
committed or, if the draft is empty, until a read of the head shows that nobody else has written.

That left a gap: a copy of a refused request that was still in the network was judged again when it arrived, and could then succeed.
Since a9cb13c a client's refusal is itself committed before it is told, in the map that remembers the requests that were carried out. It costs
a commit for each. The reason is not stored, as it can be as long as the request; a repeat is judged only as "refused before".
