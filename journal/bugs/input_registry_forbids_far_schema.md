# Open: a few sound records of a forbidden schema can be rejected

**How it showed.** A registry answered 403 for the id 77,000,000 and gave the id 1. Three sound records were rejected after 10 s. With an id near one
in use, the same happens after 5 minutes.

**Found by** a review of the fix for [input_registry_forbids_rare_schema](input_registry_forbids_rare_schema.md).

**Cause.** Without its schema, a sound record cannot be told from a stray one whose first bytes name an id by chance. The registry may answer 403
for both. One promise says that the first waits, and another that the second holds up nothing.

**Tried.** Waiting for every forbidden id was the bug [input_one_record_stalls_partition](input_one_record_stalls_partition.md). Waiting for
the near ones was [input_stray_record_stalls_behind_forbidden_id](input_stray_record_stalls_behind_forbidden_id.md). A fix needs the operator's word, such as
a skip of one record of a partition that has not stopped, which does not exist.

**Test.** The script, which is expected to fail.

**Cost.** Nothing is lost. The records are counted as rejected and kept, and a replay stores them once the credentials cover their schema.
