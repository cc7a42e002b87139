# The last good copy

## The problem

Deep storage is the original, and servers' disks are caches. But deep storage can lose a file too, and then a server's copy is all there is.
Servers restore such a file in their slow round, which may take days, and until then they deleted copies on the coordinator's word alone.

The simulation lost rows in this way three times, each in a run of 100,000 seeds ([bugs.md](bugs.md)), and each time we closed the one path that it had taken: a hold now looks at deep storage,
a leader confirms its term, holds and releases carry their order. Each fix left a remark that began with "still open". Then the [audit](audit.md) got a fault that
leaves the original damaged, and lost segments in 2 of its first 6 tries: once through a drain, and once when a paused server woke to find its copies reassigned.

## The options

| | Cost | What it leaves |
|---|---|---|
| Go on closing paths at the coordinator | None at run time | It cannot know whether the other holders' copies are good |
| Ask deep storage whether the file exists | One small request | A damaged file exists |
| **The server reads and verifies the original before it deletes a good copy of a file in use** | One more read of each file that moves | Damage that comes after the look, when this is an ordinary loss of one copy |

Only the last was built, since the others do not give the guarantee. It makes the rule local: whatever the coordinator believes, and however late its order comes,
a server never knowingly holds the last copy and deletes it.

What it leaves does happen: the audit, which spoils the original and the other copies in one instant, hit that window twice in some 2,000 lost segments.

The steady stream costs nothing. What compaction leaves behind is garbage, a release says so, and garbage is deleted unread. If deep storage cannot be reached,
spare copies stay until it can. A server that is back after long reads all its surplus from deep storage, four files at a time, before that space is free.

## Late releases

That rule protects the data, but a late release could still take a copy that the catalog counts on. A server remembered its last 4,096 holds, and none across a restart.
Now each file has its latest hold beside it, and a release names the incarnation that the coordinator knew when it decided. Any hold that was decided later
went to that incarnation, which remembers it, or to a later one, which refuses the release.
