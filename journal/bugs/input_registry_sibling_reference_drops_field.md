# Of two versions of a Protobuf import, one hid the fields of the other

**How it showed.** Two imports led to two versions of `money.proto`. The newer had removed `tax`, and that field was null.

**Found by** a review of the fix for [input_registry_newer_reference_drops_field](input_registry_newer_reference_drops_field.md).

**Cause.** One version of each file was chosen for the whole schema. Three rules for that choice had each lost some field.

**Fix.** None is chosen. Each version is compiled with the imports that it names, and `decode/src/protobuf/versions.rs` gives the schema the fields and enums' values of all.
A renamed field is found by either name. A record is rejected if the table reads both names, or a field to which the versions give different meanings.
Reading each file only by the versions that it names would not do: a producer has one copy of a file, and may write a newer version's fields anywhere.

**Test.** The script, with eleven pairs of versions, and the three earlier scripts of references.

**Cost.** A compilation for each further version, a merge for each checkpoint, and that rejection. A number that was given to another field of the same type
cannot be told from a rename. Earlier releases' checkpoints keep their choice.
