# The replay of a rejected retry brought an erased event back

**How it showed.** A delayed retry of an erased event was kept as a rejected event, and `table replay` stored it.

**Found by** an independent test of the second attempt at `keys_quiet_topic_keeps_ids`. No release had it.

**Cause.** That attempt forgot the event's id, and so rejected the retry. It came after the deletion, whose condition the replay therefore did not apply.

**Fix.** The attempt is undone. The partition keeps its ids, and drops the retry as a repeat.

**Test.** The script of this name.

**Cost.** `keys_quiet_topic_keeps_ids` is open.
