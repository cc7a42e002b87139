# A lost file of the ids of unstamped records was not rebuilt

**How it showed.** The partition waited for an operator. This came with the fix of `leads_records_without_timestamps_never_age`.

**Found by** an independent test of the fixes to `dedupe`.

**Cause.** A rebuild had to give the file's very times, and a merged file knows only when its last records were read.

**Fix.** For Kafka, the rows' digests and the number of ids decide whether a rebuild is right.

**Test.** The script of this name.

**Cost.** Such ids get the time of the file's last read, so they are kept for up to a quarter of `within` longer.
