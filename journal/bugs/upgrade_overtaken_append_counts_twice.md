# An append that its repeat overtook across `upgrade finish` counted twice

**How it showed.** A slow append began before the upgrade was finished, and reached the log after its repeat. Both were stored. It
came with the fix of [secure_writer_suppresses_appends](secure_writer_suppresses_appends.md), and no release had it.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The repeat's receipt named its user, and the first attempt, which named none, could not find it.

**Fix.** The log refuses an append that has a producer and no user, once it knows of format 8 or has had an append with a user.

**Test.** The script, and `an_append_from_before_the_upgrade_...` in `crates/log/tests/logs/builtin.rs`.

**Cost.** Such appends that are under way at `upgrade finish` get a 503, and succeed when they are repeated.
