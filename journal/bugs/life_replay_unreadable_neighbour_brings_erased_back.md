# An unreadable element let a replay bring an erased person back

**How it showed.** After a new `from`, a replay stored an erased person's row if the same column could not be read in another element of
her event, even one that the table's `where` left out.

**Found by** a review of [the fix that tests a removal by the rejecting definition](life_replay_misses_earlier_or_indirect_reading.md).

**Cause.** One fault gave up the rejecting definition for the whole record. The present one took its place, and disputed nothing.

**Fix.** For this comparison the shaper keeps the rows that it can read, whether a conversion or an `as` fails in another. Only the other
elements are left to a later definition. If `explode` has changed, the verdicts of both definitions count.

**Test.** The script.

**Cost.** None for ingestion. A replay evaluates a failing `as` again on halves of the record's rows.
