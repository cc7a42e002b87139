# A key with the topic rejected plain Kafka keys

**How it showed.** With the key (topic, id), the deletion `1` was rejected.

**Found by** the independent search for bugs at 92073b48.

**Cause.** One value was taken only for a key of one column, and those from Kafka's envelope counted too.

**Fix.** Only the columns that are read from the record's value count.

**Test.** The script of this name.

**Cost.** Not measured.
