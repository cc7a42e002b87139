# The records of a new schema were rejected if the credentials did not cover it yet

**How it showed.** A registry with permissions for each subject answered 403 for a new id, or for a reference of it, and gave the old id.
Each record of the new schema was rejected after a second. No release had this: it came with the fix of
[input_one_record_stalls_partition](input_one_record_stalls_partition.md).

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A 403 for one id was taken to mean that a stray record had named it.

**Fix.** A 403 for a reference makes the partition wait, as does one for an id that over ten of a checkpoint's records name. Any other must
last for 10 s, in which the records of a schema in use pile up for the next checkpoint.

**Test.** `the_records_of_a_schema_that_the_credentials_do_not_cover_wait` in `decode/tests/decode/registry.rs`.

**Cost.** A stray record with a forbidden id holds up its partition for 10 s. The first ten records of a forbidden schema, and all of one
that a partition gets less than once a second, cannot be told from stray ones. They were rejected until
the fix of `input_registry_forbids_rare_schema`.
