# The repeat of a load's finish made deep storage look like another history

**How it showed.** Deep storage was put back without `confirmations/`. A client repeated an older load's finish, and at their next start coordinators and
brokers refused to run.

**Found by** a review of the fix for [durable_repeat_of_old_change_makes_storage_look_old](durable_repeat_of_old_change_makes_storage_look_old.md).

**Cause.** The leader noted the version of the first copy. That became deep storage's only note, and was below the nodes' copies.

**Fix.** For every proposal it notes the last version that it has committed.

**Test.** The script.

**Cost.** A repeat writes a note whenever there has been a commit since the last one.
