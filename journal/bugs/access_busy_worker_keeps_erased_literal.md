# A busy worker kept its plans past the daily forgetting

**How it showed.** It was only read, since it takes a day. A broker ends its idle SQL workers once a day, since their cached plans can have a literal that has been erased.
A worker that had a job at that moment was kept, and so could keep the literal in memory for further days.

**Found by** an independent reading of the fixes for erasure.

**Fix.** A worker that began its job before the forgetting ends with that job.

**Test.** The unit test in `crates/sql/src/run/process/idle.rs`. It tests the new rule alone, so it was not seen to fail on the old code.

**Cost.** One more start of a process for each busy worker and day.
