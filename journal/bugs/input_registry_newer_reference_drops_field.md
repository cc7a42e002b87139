# A newer version of an import hid a field of the schema's own version

**How it showed.** A schema named version 1 of `money.proto`, and imported a file that led to version 2, which had removed `tax`. That field was null.

**Found by** a review of the fix for [input_registry_older_own_reference_loses_fields](input_registry_older_own_reference_loses_fields.md), which caused it.

**Cause.** The newest version was taken, whatever it had removed or renamed.

**Fix.** Both choices are compiled, and the one that has all the fields of the other is taken. If neither has, the schema cannot be used.
[A later fix](input_registry_sibling_reference_drops_field.md) replaced this choice.

**Test.** The script.

**Cost.** One more compilation for such a schema, and a new rejection.
