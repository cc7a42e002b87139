# The console could not shorten a retention while a segment was lost

**How it showed.** Saving a shorter retention or `keep.raw` ended with "data is unavailable". The command made the same change.

**Found by** a review of the fix for [promise_lost_segment_cannot_be_deleted](promise_lost_segment_cannot_be_deleted.md).

**Cause.** The console first counts the rows with a dry run, which failed with its count.

**Fix.** An update's dry run gives `null` for rows that it cannot count, as the other dry runs do. The console then asks without a number.

**Test.** The script, and "Table asks before it expires rows that cannot be counted" in the console's tests.

**Cost.** None.
