# An absent optional field of Protobuf is stored as 0 beside a newer version (open)

**How it showed.** Two imports led to two versions of a file, the older with `optional int64` and the newer with `int64`. A value that was absent by
the older was stored as 0.

**Found by** the author of the fix for [input_registry_sibling_reference_drops_field](input_registry_sibling_reference_drops_field.md).

**Cause.** `crates/decode/src/protobuf/versions.rs` takes the newer field, and does not compare whether the two can be absent.

**Fix.** None was tried, for lack of time. The bug is open.

**Test.** `testing/bugs/repro/input_registry_optional_field_becomes_zero.py`, which is expected to fail.
