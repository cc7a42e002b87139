# Full servers cannot make room

**How it showed.** Once the servers reach --disk-capacity, every roll-up and every erasure fails, although it would empty them, so they stay full and
erased values stay (arguable: failures.md says to add servers).

**Found by** a later independent test of the core.

**Cause.** By reading: crates/coordinator/src/copies.rs must place a job's output on a server that is not full before the commit, even if it replaces
far larger files there.

**Fix.** The output of a roll-up, a purge, a fold, a repack or the renewal of a summary after a deletion gets one copy even if all servers are full.
It goes to a holder of what it replaces, or to a server that is under an eighth beyond its capacity. Repair makes the other copies once there is room,
so the total does not grow.

**Test.** The script of this name.

**Cost.** Such a file has one copy on the servers for a while. Erased rows that are still in a tail wait for room, as its handoff does.
