# Full servers cannot make room

**How it showed.** Once the servers reach --disk-capacity, every roll-up and every erasure fails, although it would empty them, so they stay full and
erased values stay (arguable: failures.md says to add servers).

**Found by** a later independent test of the core.

**Cause.** By reading: crates/coordinator/src/copies.rs must place a job's output on a server that is not full before the commit, even if it replaces
far larger files there.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
