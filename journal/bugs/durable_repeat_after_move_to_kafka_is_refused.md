# After a move to Kafka, the repeat of an append was refused

**How it showed.** An append's reply was lost, and the table moved to Kafka. The repeat got a 400 that said to produce to the topic, and `baton produce`
said that nothing was appended. A sender who did so counted the events twice. Release 0.3.0 has this bug.

**Found by** a tester of the core, with a gateway that loses a reply.

**Cause.** The broker refused the append before the log was asked for its receipt.

**Fix.** An append with a producer or a key, to a partition that the table had in the built-in log, goes to the log with its refusal. The log gives a
repeat its first offsets, and all else that refusal.

**Test.** The script, and `a_partition_that_takes_no_more_events_still_answers_a_repeat`.

**Cost.** One more field of `AppendLog` in format 8. Such an append gets a 503 and not a 400 while the log is down. Until an upgrade is finished the log
is not asked, and the 400 says that a repeat may count already.
