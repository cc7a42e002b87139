# An erasure of rows that are hidden already leaves `sys.masks` too soon (open)

**How it showed.** After a deletion by country, the erasure of one of those people left `sys.masks` within a second. Her file had not been rewritten yet.

**Found by** a test of the operator's tools.

**Cause.** A deletion's probe sees only visible rows, so its tombstone reaches no file. The rows go with the earlier deletion's rewrite.

**Why it stays.** Two fixes were weighed, and neither was built. Adding the time of all pending tombstones to each probe makes every deletion in a long
run as costly as all before it. Keeping a tombstone until the earlier ones have gone lets one that waits for a handoff hold up all later ones.
No answer is wrong, and the rows leave in the documented time.

**Test.** `testing/bugs/repro/life_erasure_of_hidden_rows_ends_early.py`, which is expected to fail.

**Cost.** None.
