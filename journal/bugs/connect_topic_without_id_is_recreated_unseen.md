# A topic without an id was made anew unseen

**How it showed.** On Kafka before 2.8, its first events were lost, and answers were complete.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the id told two topics apart.

**Fix.** Where Kafka gives no id, records that arrive after a gap of 250 ms are handed on only once the log is seen to have the last record
that was read. If it lacks that, the log is verified in full. Dropping the records, as after a new connection, was turned down, since a slow
reader would then never advance.

**Test.** The script of this name.

**Cost.** On such a Kafka, one more fetch for each arrival after a gap. Not measured.
