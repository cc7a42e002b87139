# A stray record with a small forbidden id held up its partition for good

**How it showed.** A record of eight bytes, a small big-endian long, named the schema 0. The registry answered 403, and the partition waited without end.
No release had this.

**Found by** a review of the fix for [input_registry_forbids_rare_schema](input_registry_forbids_rare_schema.md).

**Cause.** A forbidden id near one in use was always taken for a schema in use. But a stray record that starts with one zero often has more.

**Fix.** The id 0, which no registry gives, is stray however many records name it. An id is near only within 50 of one in use, and no longer
within 50,000. Up to ten records with a near id wait until it has been forbidden for 5 minutes, and are then rejected and kept.

**Test.** The script, `stray_records_that_name_forbidden_ids_near_those_in_use_do_not_wait_for_good`, `no_number_of_records_makes_a_partition_wait_for_schema_0`,
and `an_id_that_the_registry_refuses_while_it_gives_others_rejects_its_own_records_alone`, whose stray record has a small id again.

**Cost.** A stray record can hold up its partition for 5 minutes, once for each id and ingester. After that time, a few sound records are rejected
too ([input_registry_forbids_lone_record](input_registry_forbids_lone_record.md)). In a registry that many share, a new schema's id is often not near, so that
happens after 10 s. Over ten stray records of a checkpoint with one forbidden id but 0 still wait until the registry gives that schema or says that it has none.
