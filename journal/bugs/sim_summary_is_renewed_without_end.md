# A summary was renewed again and again

**How it showed.** In a table with a retention and no new events, a summary was rewritten once in each `--expiry-undo`, with the same rows. The cluster never settled, and always had garbage (K52).

**Found by** fresh seeds of the simulation: 2499383 at c1fc292, and 8399354 at 0574506e.

**Cause.** A summary has at most 16 spans, so they bridge time without rows. A renewed one began at the border of expiry if that lay in such a gap, and was due again when the border had moved on.

**Fix.** It begins with its first child (`coordinator/src/upkeep/mod.rs`).

**Test.** `a_renewed_summary_begins_with_its_rows_and_not_at_the_border_of_expiry` in `coordinator/tests/upkeep.rs`.

**Cost.** None.
