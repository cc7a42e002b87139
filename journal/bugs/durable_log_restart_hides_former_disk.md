# A restart of the log hid that its disk had been read before

**How it showed.** A disk came back that a skip had left, and the log restarted while the stop was being worked out. A skip in the next 3 s counted its
events twice, even with `--at-most-once`, and the status named no doubt.

**Found by** a test of the core. It is a gap in the fix for [durable_log_disk_comes_back](durable_log_disk_comes_back.md).

**Cause.** The built-in log has another identity after each start. A look at a former log that found another identity was taken to show nothing.

**Fix.** Such a look counts as unanswered (`with_former_logs` in `crates/ingest/src/stop.rs`). The stop then says that events may count twice, until
the next review has worked out where to read on.

**Test.** `testing/bugs/repro/durable_log_restart_hides_former_disk.py`.

**Cost.** None.
