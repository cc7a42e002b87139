# Intervals from Druid's request log were refused

**How it showed.** A query whose `intervals` had the type `LegacySegmentSpec` got 501.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The fix of `sql_native_fields_skipped` knew only the type `intervals`.

**Fix.** Both names are read.

**Test.** `intervals_may_be_written_as_in_druids_request_log`.

**Cost.** None.
