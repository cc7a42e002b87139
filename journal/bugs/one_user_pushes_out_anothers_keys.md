# One user's changes pushed out another's idempotency keys

**How it showed.** By reading, as K33: after 10,000 keyed changes of anybody, a repeat had a second effect.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** All users shared one queue of receipts.

**Fix.** The oldest receipt goes of the user who has the most. A user's own keys must go at some time: keys are opaque, so finite memory
cannot tell every old one from a new one.

**Test.** `one_users_changes_do_not_push_out_anothers_keys`.

**Cost.** Two fields of format 8, and 16 bytes for each receipt.
