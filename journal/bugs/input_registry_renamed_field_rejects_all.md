# A renamed field that nothing used had all Protobuf records rejected

**How it showed.** Two versions of a shared import differed in a message that the records did not have.

**Found by** a review of the fix for [input_registry_newer_reference_drops_field](input_registry_newer_reference_drops_field.md), which caused it. No release had it.

**Cause.** A schema could be used only if one version had all the fields of the other.

**Fix.** See [input_registry_sibling_reference_drops_field](input_registry_sibling_reference_drops_field.md). A difference matters only in a field that the table reads.

**Test.** The script.

**Cost.** None of its own.
