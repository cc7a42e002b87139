# The built-in log's disk came back

**How it showed.** The log ran on an empty folder and took appends. When its disk was back, the status said that a skip loses
nothing. If a skip had been made meanwhile, the first disk was read again from its start.

**Found by** the search for bugs at 665e1bf.

**Cause.** Appends went to whichever disk was there, and a skip forgot the history that it left.

**Fix.** An append says how far its partition is saved and in which log, and a log that does not go on from there refuses it. A
skip keeps the history that it leaves in `Tail::former_logs`, and a stop looks at the log from each of those, for Kafka too. The
status says "loses nothing" only if records were compared, all digests agree after a divergence, and no other disk can have taken
appends (`ingest/src/stop.rs`). A confirmed skip names the offset that was shown.

**Test.** The script, `another_disk_takes_no_append_...` in `crates/log/tests/logs/builtin.rs`, and `a_former_log_is_read_on_...`
in `crates/ingest/tests/one_partition.rs`. `testing/audit/lost_log.py` and `a_partition_stops_when_the_log_is_lost_...` appended
to the wrong disk, and now require that to be refused.

**Cost.** Availability: after the loss of the log's disk, a partition takes no appends until its skip. Format 8. A tail keeps up
to 8 former logs, of about a kilobyte each.
