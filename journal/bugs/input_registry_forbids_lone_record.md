# A lone sound record of a forbidden schema is rejected

**How it showed.** A registry answered 403 for the id 77,000,000 and gave the id 7. One sound record was rejected after 10 s. Up to ten records, or one with
an id near one in use, are rejected after 5 minutes.

**Found by** a review of the fix for [input_registry_forbids_rare_schema](input_registry_forbids_rare_schema.md).

**Cause.** Without its schema, a sound record cannot be told from a stray one whose first bytes name an id by chance. One promise says that the first waits,
and another that the second holds up nothing. This script and the control of `input_stray_record_stalls_behind_forbidden_id` send the same bytes and get the
same answers, until the permission comes. So no rule that goes by those can keep both promises: any limit on the wait rejects a record whose permission comes later.

**Tried.** Waiting for every forbidden id was the bug [input_one_record_stalls_partition](input_one_record_stalls_partition.md). Waiting for
the near ones was [input_stray_record_stalls_behind_forbidden_id](input_stray_record_stalls_behind_forbidden_id.md). A fix needs the operator's word, such as
a skip of one record of a partition that has not stopped, or a replay that starts by itself.

Two more ideas were thought through and not built. Waiting only while no record follows would pass the script, but the next record of any producer
would bring the rejection back. A wait between the script's 20 s and the control's 60 s would pass both, and only move the limit.

**Fix.** The operator's word is a setting, `source.stray_schemas`. A forbidden id waits until the registry gives it or the table lists it, and the status names
both ways on. A setting was chosen over a skip because a lost tail must be rebuilt with the same rejections, and because the record stays replayable.
Four tuned constants and the timer for each id are gone.

**Test.** The script. The control of `input_stray_record_stalls_behind_forbidden_id` now lists its id.

**Cost.** With a registry that answers 403 for ids that it does not have, a stray record that starts with a zero byte holds up its partition until an operator acts.
The setting needs format 9, so during an upgrade that means finishing it first.
