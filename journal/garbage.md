# Deleting from deep storage

At the target, checkpoints alone leave 40 dead files a second. Writers also die between writing a file and committing it,
and a leader forgets what it meant to delete when it is replaced. A wrong delete is the one mistake that nothing can mend,
and the one who makes it may be a leader that was paused for an hour.

## What counts as evidence

A file is condemned only by something that a *committed* version says and that stays true for ever:

1. **That commit let go of it.** The draft lists such files, so the common case needs no listing.
2. **The version does not refer to it, and has a floor above its stamp.** A file's name carries a version that its writer
   knew, and the catalog refuses files stamped below the floor.

Whoever holds such evidence may act on it at any later time, leader or not. The grace period (10 minutes, on the monotonic
clock, from when the evidence was seen) only lets queries on earlier versions finish.

| Turned down, on paper | Why |
|---|---|
| Delete unreferenced files older than some age | Clocks would carry correctness: a paused writer commits the file after all |
| Announce each file in the catalog before writing it | Doubles the commits on the path of a checkpoint |
| Keep the condemned files in the catalog | 24,000 entries in every replica, and a commit for each round of deletes. The sweep has to exist anyway, and finds what a dead leader knew |

## The floor

The floor rises to the version that was the head a grace period ago, and never past a running job. So the grace is also
how long a writer may take between naming a file and committing it; a slower one is told to write it again.

Raising it on a timer would make an idle cluster commit. It is raised only when a sweep finds a file waiting for it, or when
it is 1,000 versions behind (old request ids are forgotten with it). One trap: in an idle cluster a stray file is stamped with
the head itself, and no floor can be above the head. So the first `RaiseFloor` may raise nothing, and only makes the next
version, to which the second can rise.

A stray file thus lives for about three grace periods, and a retired one for one. A sweep runs every half grace period, and
half a period less often for each 100,000 files, since it lists them all.

At first these timers belonged to a term, so that nothing was deleted if no leader lasted for a grace period. Since the evidence
never expires, they now belong to the process: a deposed leader goes on deleting what it condemned, and a standby notes the heads
and sweeps as soon as it leads. **Known limit:** if no coordinator's *process* lives for a grace period, nothing is deleted.

`crates/coordinator/tests/cluster` checks the grace, the sweep after a change of leader, and the refusal of a swept file.

## Expiry, the other thing that cannot be undone

At first retention went by the earlier of the leader's wall clock and the median of the other nodes'. That held against one wrong
clock, and lost a whole table when all were wrong together. [expiry](expiry.md) says what took its place.
