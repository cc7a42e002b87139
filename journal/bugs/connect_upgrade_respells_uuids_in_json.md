# UUIDs in JSON changed before an upgrade's finish

**How it showed.** One id was stored in Base64 and with dashes. It came with the fix of `reports_parquet_uuid_matches_no_other_uuid`.

**Found by** an independent test of the fixes to the loads.

**Cause.** Loads use the newest decoding at once.

**Fix.** In JSON they get their dashes only after the finish. Keeping Base64 for good was turned down, since it matches no other UUID, so
older rows need loading again.

**Test.** The script of this name.

**Cost.** Not measured.
