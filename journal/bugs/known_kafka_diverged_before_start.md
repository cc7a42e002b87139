# New events before a table's start are missed after a divergence

**How it showed.** Kafka's disk was restored to before `start`, and filled again in the same leader epoch. The partition stopped,
and its skip read 100 of 200 new events.

**Cause.** No record before `start` was read, so nothing tells the new ones from those that the table was told to leave out.

**Fix.** None: the bug is open. A bookmark of the record before `start` would show that the log has changed there, but not from
where on, and reading from the topic's beginning would add events that nobody wants. The status now warns of it at such a stop.

**Test.** The script, which is expected to fail.

**Cost.** None.
