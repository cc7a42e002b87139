# An update did not wait for partitions that the table had not found yet

**How it showed.** A topic grew, and was removed from the table within a second. The events of its new partition never counted.

**Found by** a check of the promises about Kafka.

**Cause.** The update waited only for the partitions in the catalog.

**Fix.** It [asks Kafka for the ends](durable_removed_topic_loses_events_behind_transaction.md) of all partitions, and waits until the table has each one that has had
records. Only a topic that the table has never found, and that cannot be asked now either, is not waited for, so that a misspelt one can be put right.

**Test.** The script.

**Cost.** Putting a wrong address right waits a few seconds for it, if the topic changes too.
