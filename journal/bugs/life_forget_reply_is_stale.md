# The reply to a forgetting described an older version

**How it showed.** A forgetting that met a roll-up said that nothing was still counted and no summary dropped, when both were so.

**Found by** the search for bugs at 665e1bf.

**Cause.** The reply was made before the probe, and the commit judged afresh.

**Fix.** The reply is made after the probe. The operation carries it, and is refused if its outcome differs.

**Test.** `testing/bugs/repro/life_forget_reply_is_stale.py`, and the pair of a forgetting and a roll-up in `catalog/tests/pairs.rs`.

**Cost.** Format 8; before that the race is only narrowed. A forgetting can get a 409 while days are being rolled up.
