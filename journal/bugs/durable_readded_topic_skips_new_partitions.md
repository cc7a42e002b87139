# A topic that was added again lacked the events of its new partitions

**How it showed.** A table with `start: latest` lost a topic and got it back. The partition that the topic had gained meanwhile began at its end.

**Found by** a tester of the operator's tools.

**Cause.** Any topic that the present table file lacked got a new start.

**Fix.** A topic that the table has partitions of keeps the start that it had, so its further partitions begin at 0.

**Test.** `testing/bugs/repro/durable_readded_topic_skips_new_partitions.py`.

**Cost.** None.
