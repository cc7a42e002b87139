# Some differences between two versions of a Protobuf import give wrong values

**How it showed.** Two imports led to two versions of one file. Where they differed in a map's value type, an enum's numbers or a field's message type,
7 was stored as -4 or null, and `HIGH` as `LOW`. Nothing was rejected. 0.3.0 stores the right values with the references in the script's order, so these turn
wrong when the upgrade is finished. Also seen: `optional int64` in the older version beside `int64` in the newer stores 0 for an absent value.

**Found by** a review of the fix for [input_registry_sibling_reference_drops_field](input_registry_sibling_reference_drops_field.md).

**Cause.** In `decode/src/protobuf/versions.rs`, `add_version` keeps the newer name of an enum's number, and `can_read` takes any two enums or messages for
alike. A dispute within a map's entry is noted, but only `Walk::object` looks at `other_names`, and maps do not go through it.

**Fix.** A map whose entries are disputed rejects its record. So does an enum's number that has two names, unless only a `long` column reads it. Two messages or
enums of different names are compared field by field, and are disputed unless the one that is used has all of the other. Also noted now are an enum or a
`bool` beside a number, which only a `long` column reads, a list beside a single value, which only an array column reads, a map beside either, and a packed
list beside a string.

**Test.** The script, with ten pairs that disagree and six that must still be read.

**Cost.** Those rejections. An enum's value that was only renamed rejects its records in a `string` column, since it cannot be told from a number that was used again.
