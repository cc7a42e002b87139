# An erasure of rows that were hidden already left `sys.masks` too soon

**How it showed.** After a deletion by country, the erasure of one of those people left `sys.masks` within a second. Her file had not been rewritten yet.

**Found by** a test of the operator's tools.

**Cause.** A deletion's probe saw only visible rows, so its tombstone reached no file. The rows went with the earlier deletion's rewrite.

**Turned down.** Adding the time of all pending tombstones to each probe makes every deletion in a long run as costly as all before it.
Keeping a tombstone until all earlier ones have gone lets one that waits for a handoff hold up all later ones.

**Fix.** The probe finds its reach in the table without its final tombstones (`Table::with_unpurged_rows`). It still takes its corrections from the
visible rows, or a row would be subtracted twice.

That was meant to be all, and it passes the script. But a raw file can be purged before the summary or the sample above it is renewed. In between, no probe
finds the person, whom a summary's key still names. So from format 9 on, a deletion by a condition also stays until no earlier tombstone awaits
such a renewal (`Table::finished_tombstones`). Renewals wait for no handoff, and those of earlier deletions start within the same 5 minutes.

**Test.** The script, and `a_deletion_stays_while_a_summary_has_rows_that_an_earlier_one_has_purged`.

**Cost.** A deletion that is repeated before its rewrite reaches the same files again. One that matches nothing can stay listed for as long as an earlier one.
