# A few sound records of a forbidden schema were rejected after 10 s

**How it showed.** A registry answered 403 for the id 77,000,000 and gave the id 1. Three sound records were rejected after 10 s.

**Found by** a review of the fix for [input_registry_forbids_rare_schema](input_registry_forbids_rare_schema.md).

**Cause.** Up to ten records with an id far from those in use were taken for stray ones.

**Fix.** Only in part. An id that two records name is likely in use, as a near one is, so they wait for up to 5 minutes.
[The rest stays open](input_registry_forbids_lone_record.md).

**Test.** The script, and `the_records_of_a_schema_that_the_credentials_do_not_cover_wait`.

**Cost.** Two stray records with one forbidden id hold up their partition for 5 minutes, once for each id and ingester.
