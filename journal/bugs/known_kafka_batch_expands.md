# Replies of Kafka that expand far took an ingester past its memory

**How it showed.** Half a megabyte of zstd batches, none over 1 MB inflated, took an ingester of 1 GiB to two or three times that.

**Found by** the search for bugs at 665e1bf.

**Cause.** A fetch is limited in compressed bytes, and librdkafka inflates all of a reply at once.

**Fix.** At first the size of replies followed from how far the topic's records had expanded. Now what a reply inflates to is bounded:
see [known_kafka_suddenly_expands](known_kafka_suddenly_expands.md).

**Test.** The script.

**Cost.** See there.
