# One malformed or oversized Kafka record holds up its partition, for good or until a skip, where it should be rejected and counted

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/input_one_record_stalls_partition.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
