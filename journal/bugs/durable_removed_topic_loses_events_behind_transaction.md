# An update did not wait for the events behind an open transaction

**How it showed.** Another producer had a transaction open. An update that removed the topic answered at once, and 10 of 20 committed events never counted.
After a new `time_field` they were rejected.

**Found by** a check of the promises about Kafka.

**Cause.** The update waited for the end that a reader knows, which is where the first open transaction begins.

**Fix.** It also asks Kafka where each partition ends for a client that sees uncommitted records (`written_ends` in `api/src/http/backlog.rs`).

**Test.** The script.

**Cost.** Such an update makes one more client for each topic. It is refused if a transaction that is open at its start lasts for another 15 s.
