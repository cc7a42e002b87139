# In a long column, a Protobuf Timestamp is in nanoseconds, but in microseconds before 1678 and after 2262, so 9999 sorts before 2023

**Open.** No fix has been tried yet. It was found by a trial of each type of field in each type of column.

**Test.** `testing/bugs/repro/input_protobuf_timestamp_changes_unit.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
