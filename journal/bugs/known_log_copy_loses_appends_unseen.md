# A log that went back to a copy of its present run lost appends without a word

**How it showed.** An acknowledged event that no ingester had read vanished, and the table counted as fresh.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A log's end was compared only with what was saved.

**Fix.** When the log has restarted, each broker asks whether it goes on from the ends that the broker last saw, and stops the partitions
where it does not (`broker/src/freshness/history.rs`). New appends cannot hide that, since the log knows where each run ended. The loss is
still unseen if all the lost appends came after the brokers' last reading, which is made each second, or if every broker restarts as well.
Closing that takes a commit for each append.

**Test.** The script of this name.

**Cost.** After a restart of the log, one fetch by each broker for each partition with unsaved appends. Not measured.
