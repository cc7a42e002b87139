# An unreadable operand lets a replay bring an erased person back (open)

**How it showed.** An event with a readable `user_id` and an unreadable `guest_id` was rejected, and `COALESCE(user_id, guest_id) = 7` was erased.
After both columns had got a new `from`, a replay stored it.

**Found by** a review of the fix for `life_replay_unreadable_neighbour_brings_erased_back`.

**Cause.** `crates/broker/src/former_rows.rs` reads all columns of one comparison by one definition. A fault in one of them gives up the
rejecting definition for the others too.

**Why it stays.** No fix was built, for lack of time.

**Test.** `testing/bugs/repro/life_replay_unreadable_operand_brings_erased_back.py`, which is expected to fail.

**Cost.** None.
