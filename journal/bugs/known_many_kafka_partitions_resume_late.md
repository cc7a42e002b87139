# With 1,200 quiet Kafka partitions, events wait about 20 s after Kafka has restarted, and 11 s after one ingester's death

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/known_many_kafka_partitions_resume_late.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
