# A registry's schema was read with the wrong version of an import

**How it showed.** A schema referred to version 2 of `Money`, and to a file that still referred to version 1. Protobuf's new fields were null, and
Avro's values changed places.

**Found by** a tester of rare inputs.

**Cause.** The first text for a name was kept, and the references were taken from the last to the first.

**Fix.** All versions are fetched, and `decode/src/references.rs` chooses. Protobuf takes the newest version (see
`input_registry_older_own_reference_loses_fields`). Avro takes the first in the order of Confluent's clients, and rejects the record if the schema itself names another text.

**Test.** The script, and `of_several_versions_the_one_that_wrote_the_record_is_taken`.

**Cost.** More requests and a second compilation for such a schema, and a new rejection. Streams change when the upgrade is finished.
