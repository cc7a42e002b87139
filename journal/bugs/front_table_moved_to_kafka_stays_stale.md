# A table that had moved to Kafka was stale without the built-in log

**How it showed.** With the log node stopped, every answer about such a table was marked, and every limit on the lag failed.

**Cause.** Brokers tell each other which tables have *ever* had an append. The catalog alone cannot say that the former partitions are finished,
since an append that was admitted before the move may reach the log at any later time.

**Fix.** A broker leaves a moved table out once it has saved a listing of the log that was asked for after the broker's last append had ended.
The asking broker pins a version after all replies, and takes its saved offsets for the ends.

**Test.** The script, `promise_freshness_at_edges.py` without its excuse, and `a_table_is_drained_only_by_a_listing_after_its_last_append`.

**Cost.** An append that timed out can still reach the log. If the log then dies within a second, before any broker lists it again, those
unacknowledged records mark nothing.
