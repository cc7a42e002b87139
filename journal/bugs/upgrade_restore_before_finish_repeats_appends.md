# After a restore to before `upgrade finish`, a repeated append counted twice

**How it showed.** An append was made after the finish, a backup from before it was restored, and the producer repeated the append.
100 events counted as 200. No release had this bug.

**Found by** a tester of the operator's tools.

**Cause.** A broker names the user only while the catalog has format 8. The log kept its disk, on which the receipt was under the
user's name, and it forgot at its restart that it had such receipts.

**Fix.** The log's groups and snapshots record that a receipt has named a user. Such a log refuses an append that has a producer and
no user, and the broker then sends it again with the user. So appends go on before the upgrade is finished a second time.

**Test.** The script, and `a_repeat_counts_once_after_a_restore_...` in `crates/log/tests/logs/builtin.rs`.

**Cost.** Format 8 has one more field in the log's files. After such a restore and until the next finish, an append with a producer
is sent to the log twice, a broker of an earlier release gets a 503 for it, and a log of an earlier release does not start on that disk.
