# Each stalled upload held up those behind it for a further 20 s

**How it showed.** Found by reading: a body had 20 s from when it got its memory, so a line of stalled ones took 20 s for each turn.

**Cause.** The time that a body had waited unread did not count, although an honest client has its next bytes ready by then.

**Fix.** The wait counts against the 20 s, but leaves 2 s of them. A line of stalled bodies thus takes 20 s, and 2 s for each
further turn.

**Test.** `stalled_bodies_that_wait_in_line_do_not_each_get_the_whole_timeout`.

**Cost.** A client that sends under 16 KiB a second, or pauses for 2 s, may be cut off sooner if it had to wait. See
[slow_upload_is_cut_off_after_waiting](slow_upload_is_cut_off_after_waiting.md).
