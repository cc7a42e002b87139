# A Protobuf schema's own older reference hid an import's new fields

**How it showed.** A schema named version 1 of `money.proto`, and imported a file that needed version 2. That file's new fields were null. If it used
a message that only version 2 had, all records were rejected.

**Found by** a review of the fix for `input_registry_takes_older_reference`, which caused it. No release had it.

**Cause.** The version that the schema itself named came before a newer one. A producer has one copy of each file, which must be the newer.

**Fix.** `decode/src/references.rs` takes the newest version. If several subjects give the file, the one that the schema itself names comes first.

**Test.** The script, and `of_several_versions_the_one_that_wrote_the_record_is_taken`, which had expected the older version.

**Cost.** None.
