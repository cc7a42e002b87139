# A user's repeat is refused if the earlier release has released its events

**How it showed.** In a cluster with users, such a repeat gets a 400 after `upgrade finish`, and not its first reply. Nothing is lost or counted
twice, and the message says not to send the events again.

**Found by** the fix for [upgrade_users_repeat_of_released_append_is_refused](upgrade_users_repeat_of_released_append_is_refused.md), which leaves this case.

**Cause.** All that the earlier release keeps of such an append is a hash of its producer, its sequence and its offsets.

**Why there is no fix.** Two users' appends of as many events leave the same bytes, and no release records which users there have been.
So the same request must be answered alike whether it is a repeat or another user's new events. Taking it for a repeat would acknowledge those
and drop them, which is [a worse bug](secure_writer_suppresses_appends.md), and taking it for new would count a repeat twice.

**Closed.** Only 0.2 and 0.3.0 leave such receipts, and [their clusters are now stopped for an upgrade](../older-formats.md), producers included.
So the same reply is no longer promised across that stop. The behaviour has not changed.

**Test.** The script, which now requires less: that the events count once, and that the refusal says so.

**Cost.** It takes a producer that repeats an append after `--release-after` and a whole upgrade.
