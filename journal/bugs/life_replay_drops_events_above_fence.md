# A replay discarded events that a replacement had spared

**How it showed.** Of two events of one append, a replacement kept the valid one. A replay counted the rejected one as deleted, and dropped it.
No release had this bug.

**Found by** a tester of the core.

**Cause.** A replacement or a deletion takes its fence in the middle of a commit, but covers the records that were rejected up to that
commit's version. A checkpoint later in the same commit was above the fence, and yet covered.

**Fix.** A checkpoint with rejected records waits for the next commit if its table has had such a fence in this one.

**Test.** `testing/bugs/repro/life_replay_drops_events_above_fence.py`, and
`rejected_records_do_not_follow_a_fence_in_its_commit`.

**Cost.** Such a checkpoint, and those that were proposed with it, count one commit later.
