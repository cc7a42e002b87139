# Open: some differences between two versions of a Protobuf import give wrong values

**How it showed.** Two imports led to two versions of one file. Where they differed in a map's value type, an enum's numbers or a field's message type,
7 was stored as -4 or null, and `HIGH` as `LOW`. Nothing was rejected. 0.3.0 stores the right values with the references in the script's order, so these turn
wrong when the upgrade is finished. Also seen: `optional int64` in the older version beside `int64` in the newer stores 0 for an absent value.

**Found by** a review of the fix for [input_registry_sibling_reference_drops_field](input_registry_sibling_reference_drops_field.md).

**Cause.** In `decode/src/protobuf/versions.rs`, `add_version` keeps the newer name of an enum's number, and `can_read` takes any two enums or messages for
alike. A dispute within a map's entry is noted, but only `Walk::object` looks at `other_names`, and maps do not go through it.

**Tried.** No fix was tried, for lack of time. Such records should be rejected, as the guide says.

**Test.** The script, which is expected to fail.

**Cost.** Wrong values are stored without a rejection.
