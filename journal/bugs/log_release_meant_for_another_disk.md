# A late release deleted another disk's events

**How it showed.** It was found by reading. A leader that was paused across a wipe of the log and a skip released an old offset in
the new log, whose events there had been read but not saved.

**Cause.** A release did not say which log it meant. The log only held it to what had been asked for.

**Fix.** A release names the log's identity, and any other log ignores it. Offsets from before a skip are not released in the new
log.

**Test.** `another_disk_takes_no_append_and_no_release_...` in `crates/log/tests/logs/builtin.rs`.

**Cost.** Format 8: `ReleaseLog::expected`.
