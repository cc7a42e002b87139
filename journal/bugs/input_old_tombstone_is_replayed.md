# A tombstone that 0.3.0 had rejected was replayed as a row of zeros

**How it showed.** A Protobuf topic was first read as JSON. After the upgrade and the right format, a replay made a row of a tombstone.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** 0.3.0 kept a record without a value as one with an empty value.

**Fix.** A replay holds back an empty record of Kafka that was rejected before format 8, and says why.

**Test.** `an_empty_record_that_an_earlier_release_kept_gives_no_row` in `broker/src/replay.rs`.

**Cost.** A Protobuf message of that time with only default values cannot be replayed.
