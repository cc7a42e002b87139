# The first few records of a schema that the credentials did not cover were rejected

**How it showed.** A registry answered 403 for a new id and gave the old one. Three sound records of the new schema were rejected after 10 s.

**Found by** a review of the fix for [registry_forbids_schema_in_use](registry_forbids_schema_in_use.md).

**Cause.** A forbidden id that at most ten records named was taken for a stray record's.

**Fix.** A registry numbers its schemas in order, while a stray record names any of two billion ids. A forbidden id within 50 of one that the
registry has given now makes the partition wait, however few records name it.

**Test.** The script, and `the_records_of_a_schema_that_the_credentials_do_not_cover_wait`.

**Cost.** A stray record that names such an id keeps its partition `slowed` for [up to 5 minutes](input_stray_record_stalls_behind_forbidden_id.md). Up to ten
records of a forbidden schema [can still be rejected](input_registry_forbids_lone_record.md), and can be replayed.
