# A stray record with a small forbidden id held up its partition for good

**How it showed.** A record of eight bytes, a small big-endian long, named the schema 0. The registry answered 403, and the partition waited without end.
No release had this.

**Found by** a review of the fix for [input_registry_forbids_rare_schema](input_registry_forbids_rare_schema.md).

**Cause.** A forbidden id near one in use was always taken for a schema in use. But a stray record that starts with one zero often has more.

**Fix.** The id 0, which no registry gives, is not near any. Up to ten records with another such id wait until it has been forbidden for
5 minutes, and are then rejected and kept.

**Test.** The script, and `stray_records_that_name_forbidden_ids_near_those_in_use_do_not_wait_for_good`.

**Cost.** A stray record can hold up its partition for 5 minutes, once for each id and ingester. After that time, a few sound records are rejected
too ([input_registry_forbids_far_schema](input_registry_forbids_far_schema.md)).
