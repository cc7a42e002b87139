# Other events passed for the repeat of an append

**How it showed.** Two clients with the admin's token, or in a cluster without users, claimed different names and sent different events under one
`Idempotency-Key`. The second got a 200 with the first one's offsets, and its events were dropped. So it was with one `producer` and `sequence`.

**Found by** a review of the fix for [secure_claimed_name_doubles_repeat](secure_claimed_name_doubles_repeat.md), which had caused the case of the key.

**Cause.** The log took any append whose name had a receipt for a repeat. So events were lost wherever two senders were taken for one.

**Fix.** The log keeps the checksum of each receipt's events. An append is a repeat only if its count and checksum are the same. Any other gets a 400
that names the offsets. If an earlier release has deleted the events, there is no checksum, and only the count is compared.

**Test.** The script, and `only_the_same_events_are_a_repeat`.

**Cost.** A client that builds its lines anew for a repeat, as with a fresh time, now gets a 400 if the first copy was stored. It used to get a 200.
The audit's `lost_log.py` was such a client. Each of up to 262,144 receipts has a checksum, which is about 15 bytes in each of a snapshot's two copies,
and about 60 in memory, by estimate. No format changes. Two senders that are taken for one and send the very same lines still count once.
