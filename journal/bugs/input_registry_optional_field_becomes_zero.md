# An absent optional field of Protobuf is stored as 0 beside a newer version

**How it showed.** Two imports led to two versions of a file, the older with `optional int64` and the newer with `int64`. A value that was absent by
the older was stored as 0.

**Found by** the author of the fix for [input_registry_sibling_reference_drops_field](input_registry_sibling_reference_drops_field.md).

**Cause.** `crates/decode/src/protobuf/versions.rs` takes the newer field, and does not compare whether the two can be absent.

**Fix.** A field notes that its versions differ on what its absence means, in either direction. A record that lacks it is rejected if the table reads it, and one
that has it is stored. A field that is in a `oneof` in only one version no longer displaces its rivals, which lost values that the other version wrote together.

**Test.** The script, with nine pairs of versions.

**Cost.** That rejection. It needs two versions of one file, neither settled by the schema's own reference.
